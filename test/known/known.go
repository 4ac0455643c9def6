// Package known marks a test as expected to fail, because it shows a bug that is still open.
package known

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showing is set in the process that runs a marked test for real. Set it by hand to see a bug.
const showing = "DROVER_SHOW_KNOWN_BUGS"

// Bug marks the calling test as one that shows the open bug described in journal/bugs/NAME.md.
// It must be the first statement of a top-level test.
//
// It runs the test in a process of its own, and ends the calling test. That is skipped if the
// process failed with output that matches the regular expression symptom. It fails if the process
// failed in another way, or passed: once the bug is gone, so must the mark be.
func Bug(t *testing.T, name, symptom string) {
	t.Helper()
	if os.Getenv(showing) != "" {
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+regexp.QuoteMeta(t.Name())+"$", "-test.timeout=20m")
	cmd.Env = append(os.Environ(), showing+"=1")
	output, err := cmd.CombinedOutput()
	if err := judge(regexp.MustCompile(symptom), string(output), err); err != nil {
		t.Fatalf("this test should show the bug in journal/bugs/%s.md, but %v:\n%s", name, err, output)
	}
	t.Skipf("failed as expected: see journal/bugs/%s.md", name)
}

// judge says why a test that ended with this output and error did not show the symptom.
func judge(symptom *regexp.Regexp, output string, ended error) error {
	switch {
	case ended == nil:
		return errors.New("it passed; if the bug is fixed, take the mark away")
	case strings.Contains(output, "WARNING: DATA RACE"):
		return errors.New("it met a data race")
	case strings.Contains(output, "panic: test timed out"):
		return errors.New("it timed out")
	case !symptom.MatchString(output):
		return fmt.Errorf("it failed (%w) without %q", ended, symptom)
	}
	return nil
}
