// Package layout_test holds the tree to what its documents say of it.
package layout_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	root     = "../.."
	internal = "github.com/drover-mq/drover/internal/"
)

func list(t *testing.T, format string) []string {
	t.Helper()
	cmd := exec.Command("go", "list", "-f", format, "./internal/...")
	cmd.Dir, cmd.Stderr = root, os.Stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

func read(t *testing.T, path string) string {
	t.Helper()
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

func topPackage(path string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(path, internal), "/")
	return name
}

func TestPackagesDependAsDrawn(t *testing.T) {
	var rows []string
	forbidden := map[string]string{}
	for _, m := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|.*\\|(.*)\\|$").FindAllStringSubmatch(read(t, root+"/docs/architecture.md"), -1) {
		rows, forbidden[m[1]] = append(rows, m[1]), m[2]
	}
	for _, line := range list(t, `{{.ImportPath}} {{join .Imports " "}}`) {
		paths := strings.Fields(line)
		from := topPackage(paths[0])
		if from == "sim" {
			continue
		}
		if !slices.Contains(rows, from) {
			t.Errorf("%s is not in the table", from)
		}
		for _, path := range paths[1:] {
			to := topPackage(path)
			if strings.HasPrefix(path, internal) && (slices.Index(rows, to) < slices.Index(rows, from) || strings.Contains(forbidden[from], "`"+to+"`")) {
				t.Errorf("%s imports %s", paths[0], path)
			}
		}
	}
}

func TestEveryPackageSaysWhatItIs(t *testing.T) {
	for _, path := range list(t, "{{if not .Doc}}{{.ImportPath}}{{end}}") {
		if path != "" {
			t.Errorf("%s has no package comment", path)
		}
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^):#]+)[#)]`)
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "deploy/*.md"} {
		pages, _ := filepath.Glob(filepath.Join(root, pattern))
		for _, page := range pages {
			for _, m := range link.FindAllStringSubmatch(read(t, page), -1) {
				if _, err := os.Stat(filepath.Join(filepath.Dir(page), m[1])); err != nil {
					t.Errorf("%s links to %s", page, m[1])
				}
			}
		}
	}
}
