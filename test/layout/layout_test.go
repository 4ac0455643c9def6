// Package layout_test holds the tree to what its documents say of it.
package layout_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	root     = "../.."
	module   = "github.com/drover-mq/drover/"
	internal = module + "internal/"

	importsFormat = `{{.ImportPath}} {{join .Imports " "}}`
)

func list(t *testing.T, format string, patterns ...string) []string {
	t.Helper()
	cmd := exec.Command("go", append([]string{"list", "-f", format}, patterns...)...)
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

// rowOf returns the position in rows of the package that path is, or is inside.
// It prefers "queue/session" to "queue", and returns -1 if there is none.
func rowOf(rows []string, path string) int {
	parts := strings.Split(strings.TrimPrefix(path, internal), "/")
	return slices.Index(rows, strings.Join(parts[:min(2, len(parts))], "/"))
}

func TestPackagesDependAsDrawn(t *testing.T) {
	var rows, forbidden []string
	row := regexp.MustCompile("(?m)^\\| `([\\w/]+)` \\|.*\\|(.*)\\|$")
	for _, m := range row.FindAllStringSubmatch(read(t, root+"/docs/internals/architecture.md"), -1) {
		rows, forbidden = append(rows, m[1]), append(forbidden, m[2])
	}
	for _, line := range list(t, importsFormat, "./internal/...") {
		paths := strings.Fields(line)
		from := rowOf(rows, paths[0])
		if from < 0 {
			t.Errorf("%s is not in the table", paths[0])
			continue
		}
		for _, imported := range paths[1:] {
			if !strings.HasPrefix(imported, module) {
				continue
			}
			to := rowOf(rows, imported)
			if to < from || strings.Contains(forbidden[from], "`"+path.Base(rows[to])+"`") {
				t.Errorf("%s imports %s", paths[0], imported)
			}
		}
	}
}

func TestOutsideChecksKnowNothingOfTheProduct(t *testing.T) {
	for _, line := range list(t, importsFormat, "./test/lab/...", "./test/blackbox/...", "./cmd/drover-lab") {
		if strings.Contains(line, internal) {
			t.Errorf("%s imports from internal/", strings.Fields(line)[0])
		}
	}
}

func TestEveryPackageSaysWhatItIs(t *testing.T) {
	for _, path := range list(t, "{{if not .Doc}}{{.ImportPath}}{{end}}", "./internal/...", "./test/lab/...", "./test/sim") {
		if path != "" {
			t.Errorf("%s has no package comment", path)
		}
	}
}

func TestEveryBugIsIndexedAndEveryOpenOneIsShown(t *testing.T) {
	var tests strings.Builder
	for _, line := range list(t, `{{.Dir}}`, "./...") {
		files, _ := filepath.Glob(filepath.Join(line, "*_test.go"))
		for _, file := range files {
			tests.WriteString(read(t, file))
		}
	}
	index := read(t, root+"/journal/bugs/README.md")
	known, _, _ := strings.Cut(read(t, root+"/docs/known-issues.md"), "\n## Limits of the design")
	entries, _ := filepath.Glob(root + "/journal/bugs/[^R]*.md")
	for _, entry := range entries {
		file := filepath.Base(entry)
		name := strings.TrimSuffix(file, ".md")
		open := strings.Contains(read(t, entry), "\nStatus: open\n")
		if !strings.Contains(index, "("+file+")") {
			t.Errorf("the journal's index lacks %s", file)
		}
		if listed := strings.Contains(known, "bugs/"+file); listed != open {
			t.Errorf("%s is open: %v; docs/known-issues.md lists it: %v", file, open, listed)
		}
		if marked := strings.Contains(tests.String(), `known.Bug(t, "`+name+`"`); marked != open {
			t.Errorf("%s is open: %v; a test is expected to fail for it: %v", file, open, marked)
		}
	}
}

var (
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInASlug = regexp.MustCompile(`[^\w -]`)
)

// anchors returns those that GitHub gives a page's headings.
func anchors(t *testing.T, page string) []string {
	var all []string
	seen := map[string]int{}
	for _, m := range heading.FindAllStringSubmatch(read(t, page), -1) {
		slug := strings.ReplaceAll(notInASlug.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-")
		all = append(all, strings.TrimSuffix(fmt.Sprint(slug, "-", seen[slug]), "-0"))
		seen[slug]++
	}
	return all
}

func TestLinksLeadSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "deploy/*.md"} {
		pages, _ := filepath.Glob(filepath.Join(root, pattern))
		for _, page := range pages {
			for _, m := range link.FindAllStringSubmatch(read(t, page), -1) {
				target, anchor := filepath.Join(filepath.Dir(page), cmp.Or(m[1], filepath.Base(page))), m[2]
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s links to %s", page, m[1])
				} else if anchor != "" && filepath.Ext(target) == ".md" && !slices.Contains(anchors(t, target), anchor) {
					t.Errorf("%s links to %s, which has no heading #%s", page, target, anchor)
				}
			}
		}
	}
}
