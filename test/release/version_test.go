// Package release_test checks that a build says truly what it was made from.
package release_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheVersionFollowsTheChangelogAndNeedsNoTags(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("needs git")
	}
	script, _ := filepath.Abs("../../release/version.sh")
	dir := t.TempDir()
	run := func(line string) string {
		t.Helper()
		cmd := exec.Command("sh", "-ec", line)
		cmd.Dir, cmd.Stderr = dir, os.Stderr
		cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "SCRIPT=" + script}
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		return strings.TrimSpace(string(out))
	}
	run("git init -q; git config user.name Test; git config user.email test@example.net")
	const commit = "; git add -A; git commit -qm change"
	for _, step := range []struct{ line, want string }{
		{`echo '## Unreleased' > CHANGELOG.md` + commit, "v0.0.0+dev.HEAD"},
		{`echo '## v0.1.0' > CHANGELOG.md`, "v0.1.0+dev.HEAD.modified"},
		{`true` + commit, "v0.1.0"},
		{`touch new.go`, "v0.1.0+dev.HEAD.modified"},
		{`echo more >> CHANGELOG.md` + commit, "v0.1.0+dev.HEAD"},
		{`printf '## Unreleased\n## v0.1.0 (1234567)\n' > CHANGELOG.md` + commit, "v0.1.0+dev.HEAD"},
		{`printf '## v0.2.0\n## v0.1.0 (1234567)\n' > CHANGELOG.md` + commit, "v0.2.0"},
		{`printf '## Unreleased\n## v0.2.0, never published\n' > CHANGELOG.md` + commit, "v0.2.0+dev.HEAD"},
		{`git checkout -q HEAD~4`, "v0.1.0"},
		{`mkdir copy; cp CHANGELOG.md copy; cd copy`, "v0.1.0+dev.unknown"},
	} {
		got := run(step.line + `; sh "$SCRIPT"`)
		if want := strings.Replace(step.want, "HEAD", run("git rev-parse HEAD")[:7], 1); got != want {
			t.Errorf("after %s: the version is %s, want %s", step.line, got, want)
		}
	}
}
