package main

import (
	"bytes"
	"fmt"
	"go/ast"
	gobuild "go/build"
	"go/build/constraint"
	"go/doc"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A test is a top-level test, a fuzz target or an example with output.
type test struct {
	// pkg is the directory, relative to the module's root.
	pkg, name string
	// tags are the build tags that its file needs, separated by commas.
	tags string
	// unbuildable is set if no tags make its file build on this system.
	unbuildable bool
}

func (t test) String() string { return t.pkg + " " + t.name }

// findTests reads the source of the packages that match patterns such as ./interop and ./internal/...
// It does not ask the go command, which leaves out files and whole packages behind build tags.
func findTests(root string, patterns []string) (tests []test, err error) {
	unmatched := slices.Clone(patterns)
	err = fs.WalkDir(os.DirFS(root), ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && file != "." && outsideTheModule(root, file) {
			return fs.SkipDir
		}
		matches := func(pattern string) bool { return matchPackage(pattern, path.Dir(file)) }
		if !strings.HasSuffix(file, "_test.go") || !slices.ContainsFunc(patterns, matches) {
			return nil
		}
		unmatched = slices.DeleteFunc(unmatched, matches)
		found, err := testsInFile(root, file)
		tests = append(tests, found...)
		return err
	})
	if err == nil && len(unmatched) > 0 {
		err = fmt.Errorf("there are no tests in %s", strings.Join(unmatched, " "))
	}
	return tests, err
}

func outsideTheModule(root, dir string) bool {
	name := path.Base(dir)
	_, err := os.Stat(filepath.Join(root, dir, "go.mod"))
	return err == nil || dir == "out" || name == "testdata" || name[0] == '.' || name[0] == '_'
}

func matchPackage(pattern, pkg string) bool {
	pattern = path.Clean(pattern)
	if parent, recursive := strings.CutSuffix(pattern, "..."); recursive {
		return strings.HasPrefix(pkg+"/", parent)
	}
	return pkg == pattern
}

var testName = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)

func testsInFile(root, file string) (tests []test, err error) {
	source, err := os.ReadFile(filepath.Join(root, file))
	if err != nil {
		return nil, err
	}
	syntax, err := parser.ParseFile(token.NewFileSet(), file, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	t := test{pkg: path.Dir(file)}
	t.tags, t.unbuildable = tagsFor(filepath.Join(root, file), source[:syntax.Package-1])
	for _, declaration := range syntax.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv == nil && f.Name.Name != "TestMain" && testName.MatchString(f.Name.Name) {
			t.name = f.Name.Name
			tests = append(tests, t)
		}
	}
	for _, example := range doc.Examples(syntax) {
		if example.Output != "" || example.EmptyOutput {
			t.name = "Example" + example.Name
			tests = append(tests, t)
		}
	}
	return tests, nil
}

// tagsFor returns the tags with which a file builds. The header is what precedes its package clause.
func tagsFor(file string, header []byte) (tags string, unbuildable bool) {
	context := gobuild.Default
	builds := func() bool {
		ok, err := context.MatchFile(filepath.Split(file))
		return ok && err == nil
	}
	if builds() {
		return "", false
	}
	for line := range bytes.Lines(header) {
		if condition, err := constraint.Parse(string(bytes.TrimSpace(line))); err == nil {
			context.BuildTags = wantedTags(condition)
		}
	}
	return strings.Join(context.BuildTags, ","), !builds()
}

// wantedTags lists the tags that a condition names without negation. Of alternatives it takes the first.
func wantedTags(condition constraint.Expr) []string {
	switch c := condition.(type) {
	case *constraint.TagExpr:
		if c.Tag != gobuild.Default.GOOS && c.Tag != "unix" {
			return []string{c.Tag}
		}
	case *constraint.AndExpr:
		return append(wantedTags(c.X), wantedTags(c.Y)...)
	case *constraint.OrExpr:
		return wantedTags(c.X)
	}
	return nil
}
