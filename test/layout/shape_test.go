package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// methodsMax is the most that a type may have. Split one that needs more into parts that own their fields.
const methodsMax = 120

// largeTypes have yet to be split. Their counts may only fall, and none may join them.
var largeTypes = map[string]int{}

// inspectProduct visits each file under internal/, with its package's path there.
func inspectProduct(t *testing.T, visit func(pkg string, files *token.FileSet, file *ast.File)) {
	files, top := token.NewFileSet(), filepath.Join(root, "internal")
	err := filepath.WalkDir(top, func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
		if err == nil {
			visit(strings.TrimPrefix(filepath.ToSlash(filepath.Dir(name)), filepath.ToSlash(top)+"/"), files, file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// typeName returns that of a receiver.
func typeName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.StarExpr:
		return typeName(e.X)
	case *ast.IndexExpr:
		return typeName(e.X)
	case *ast.IndexListExpr:
		return typeName(e.X)
	}
	return ""
}

// A type also counts the methods of the values that it embeds from its own package, or to embed its parts would pass for a split.
func TestNoTypeHasTooManyMethods(t *testing.T) {
	declared, embedded := map[string][]string{}, map[string][]string{}
	inspectProduct(t, func(pkg string, _ *token.FileSet, file *ast.File) {
		for n := range ast.Preorder(file) {
			if f, ok := n.(*ast.FuncDecl); ok && f.Recv != nil {
				owner := pkg + "." + typeName(f.Recv.List[0].Type)
				declared[owner] = append(declared[owner], f.Name.Name)
			}
			spec, _ := n.(*ast.TypeSpec)
			if spec == nil {
				continue
			}
			if s, ok := spec.Type.(*ast.StructType); ok {
				for _, field := range s.Fields.List {
					if part, isValue := field.Type.(*ast.Ident); isValue && field.Names == nil {
						embedded[pkg+"."+spec.Name.Name] = append(embedded[pkg+"."+spec.Name.Name], pkg+"."+part.Name)
					}
				}
			}
		}
	})
	var methodsOf func(name string) []string
	methodsOf = func(name string) []string {
		all := slices.Clone(declared[name])
		for _, part := range embedded[name] {
			all = append(all, methodsOf(part)...)
		}
		slices.Sort(all)
		return slices.Compact(all)
	}
	for _, name := range slices.Sorted(maps.Keys(declared)) {
		count := len(methodsOf(name))
		if most := max(largeTypes[name], methodsMax); count > most {
			t.Errorf("%s has %d methods, and may have %d", name, count, most)
		} else if count > methodsMax-30 {
			t.Logf("%s has %d", name, count)
		}
	}
	for name := range largeTypes {
		if len(methodsOf(name)) <= methodsMax {
			t.Errorf("%s is no longer large: take it off the list", name)
		}
	}
}

// plainPackages have nothing but declarations before the condition of an if or a switch. None may leave the list.
var plainPackages = []string{
	"queue", "queue/deadletter",
	"frontend/broker", "frontend/courier", "frontend/form", "frontend/publisher", "frontend/quota", "frontend/router", "frontend/transaction", "frontend/uplink",
}

func TestConditionsDoNotAssign(t *testing.T) {
	inspectProduct(t, func(pkg string, files *token.FileSet, file *ast.File) {
		for n := range ast.Preorder(file) {
			var first ast.Stmt
			switch n := n.(type) {
			case *ast.IfStmt:
				first = n.Init
			case *ast.SwitchStmt:
				first = n.Init
			}
			assignment, _ := first.(*ast.AssignStmt)
			if declares := assignment != nil && assignment.Tok == token.DEFINE; first != nil && !declares && slices.Contains(plainPackages, pkg) {
				at := files.Position(first.Pos())
				t.Errorf("%s/%s:%d: give this statement a line of its own", pkg, path.Base(at.Filename), at.Line)
			}
		}
	})
}

// The library's decoders have bounds that no writer of ours keeps to.
func TestOnlyOnePackageDecodesCBOR(t *testing.T) {
	inspectProduct(t, func(pkg string, files *token.FileSet, file *ast.File) {
		for n := range ast.Preorder(file) {
			use, _ := n.(*ast.SelectorExpr)
			if use == nil || typeName(use.X) != "cbor" || pkg == "base/codec" {
				continue
			}
			if strings.Contains(use.Sel.Name, "Dec") || strings.HasPrefix(use.Sel.Name, "Unmarshal") {
				t.Errorf("%v: use codec.Unmarshal", files.Position(use.Pos()))
			}
		}
	})
}
