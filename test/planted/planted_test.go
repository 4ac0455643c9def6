// Package planted shows that the test suite catches the bugs that matter most.
//
// Each bug is a small replacement in one source file. It is
// made in a temporary copy and shown to the compiler with -overlay, so the tree
// is never changed and no binary has a switch for it. The tests that the bug
// names must then fail, and for the reason that it names.
//
//	make planted
//	go test ./test/planted -plant -v -run 'Caught/erase'
package planted

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// plant shows that the tests still catch each bug; that gain was not measured. It is off because each bug needs a build of its own. Turn
// it on after changing a test or the code that a bug is planted in. See journal/checking.md.
var plant = flag.Bool("plant", false, "build each bug and run the tests that should catch it, which takes minutes")

const root = "../.."

// TestEveryBugStillApplies keeps the list from rotting when code or tests are renamed.
func TestEveryBugStillApplies(t *testing.T) {
	for _, b := range slices.Concat(bugs, shelfBugs, keyBugs, letterBugs, onceBugs, ruleBugs) {
		t.Run(b.name, func(t *testing.T) {
			b.mutate(t)
			for _, c := range b.caughtBy {
				if name, _, _ := strings.Cut(c.test, "/"); !declares(t, c.pkg, name) {
					t.Errorf("%s has no %s", c.pkg, name)
				}
			}
		})
	}
}

func TestEveryBugIsCaught(t *testing.T) {
	if !*plant {
		t.Skip("run by make planted")
	}
	for _, b := range slices.Concat(bugs, shelfBugs, keyBugs, letterBugs, onceBugs, ruleBugs) {
		t.Run(b.name, func(t *testing.T) {
			overlay := b.overlay(t)
			for _, c := range b.caughtBy {
				t.Run(filepath.Base(c.pkg), func(t *testing.T) { c.mustFail(t, overlay) })
			}
		})
	}
}

// mutate returns the source with the bug in it.
func (b bug) mutate(t *testing.T) string {
	source := read(t, filepath.Join(root, b.file))
	if n := strings.Count(source, b.old); n != 1 {
		t.Fatalf("%s has %q %d times, not once: plant the same bug in the new code", b.file, b.old, n)
	}
	return strings.Replace(source, b.old, b.new, 1)
}

// overlay returns a file for the go command's -overlay flag.
func (b bug) overlay(t *testing.T) string {
	dir := t.TempDir()
	mutant, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	original, absErr := filepath.Abs(filepath.Join(root, b.file))
	text, jsonErr := json.Marshal(map[string]any{"Replace": map[string]string{original: mutant}})
	if err := errors.Join(absErr, jsonErr, os.WriteFile(mutant, []byte(b.mutate(t)), 0o644), os.WriteFile(overlay, text, 0o644)); err != nil {
		t.Fatal(err)
	}
	return overlay
}

func (c catcher) mustFail(t *testing.T, overlay string) {
	cmd := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-vet=off", "-run", "^"+strings.ReplaceAll(c.test, "/", "$/^")+"$", "./"+c.pkg)
	// In the environment, the flag also reaches a test that builds the broker.
	// A failed chaos run keeps its logs, so it gets a directory that will go.
	cmd.Dir, cmd.Env = root, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay, "TMPDIR="+t.TempDir())
	out, err := cmd.CombinedOutput()
	reasons := regexp.MustCompile(".{0,60}"+c.says+".{0,60}").FindAll(out, -1)
	switch {
	case err == nil:
		t.Errorf("%s passes with the bug", c.test)
	case len(reasons) == 0:
		t.Errorf("%s fails, but does not say %q:\n%.4000s", c.test, c.says, out)
	default:
		t.Logf("%s fails in %d places, as in: %.200s", c.test, len(reasons), strings.TrimSpace(string(reasons[0])))
	}
}

func declares(t *testing.T, pkg, test string) bool {
	files, _ := filepath.Glob(filepath.Join(root, pkg, "*_test.go")) // The pattern is well formed.
	for _, file := range files {
		if strings.Contains(read(t, file), "\nfunc "+test+"(") {
			return true
		}
	}
	return false
}

func read(t *testing.T, file string) string {
	data, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}
