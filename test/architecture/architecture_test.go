// Package architecture_test checks the structural rules of docs/architecture.md.
package architecture_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	modulePath = "pathfrost.org/pathfrost/"
	moduleRoot = "../.."
)

// findRole returns the role that a package belongs to, or "" for a shared package.
func findRole(packagePath string) string {
	if packagePath == "internal/front/gateway" {
		return "gateway"
	}
	for role, roots := range map[string][]string{
		"bridge":   {"internal/bridge"},
		"broker":   {"internal/broker"},
		"client":   {"client", "mobile", "internal/client/app", "internal/client/direct", "internal/client/doctor", "internal/client/proxy", "internal/client/rendezvous", "internal/client/sharing", "internal/client/tun", "internal/client/tunnel"},
		"front":    {"internal/front"},
		"probe":    {"internal/probe"},
		"relay":    {"internal/relay"},
		"web":      {"internal/web", "web"},
		"operator": {"internal/operator"},
		"lab":      {"internal/lab"},
	} {
		if slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(packagePath+"/", root+"/") }) {
			return role
		}
	}
	return ""
}

func isTestSupport(packagePath string) bool {
	return strings.HasSuffix(packagePath, "test") || strings.HasPrefix(packagePath, "test/testutil/")
}

// parseProduct returns the files of each package, for every platform. It omits
// commands, tests, packages that support tests, and the lab.
func parseProduct(t *testing.T) (map[string][]*ast.File, *token.FileSet) {
	t.Helper()
	packages, positions := map[string][]*ast.File{}, token.NewFileSet()
	for _, root := range []string{"client", "internal", "mobile", "web"} {
		err := filepath.WalkDir(filepath.Join(moduleRoot, root), func(name string, _ fs.DirEntry, err error) error {
			packagePath := strings.TrimPrefix(filepath.ToSlash(filepath.Dir(name)), moduleRoot+"/")
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") ||
				isTestSupport(packagePath) || findRole(packagePath) == "lab" {
				return err
			}
			file, err := parser.ParseFile(positions, name, nil, 0)
			packages[packagePath] = append(packages[packagePath], file)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(packages["internal/transport/session"]) == 0 {
		t.Fatal("internal/transport/session was not found")
	}
	return packages, positions
}

// A shared package imports no role either, so the rule holds transitively.
func TestRolesDoNotImportEachOther(t *testing.T) {
	packages, positions := parseProduct(t)
	for packagePath, files := range packages {
		for _, file := range files {
			for _, spec := range file.Imports {
				importPath, _ := strconv.Unquote(spec.Path.Value)
				imported, isLocal := strings.CutPrefix(importPath, modulePath)
				role := findRole(imported)
				if isLocal && (isTestSupport(imported) || (role != "" && role != findRole(packagePath))) {
					t.Errorf("%s: imports %s, which is test code or belongs to another role", positions.Position(spec.Pos()), imported)
				}
			}
		}
	}
}

func TestNoFunctionAssignsToAPackageVariable(t *testing.T) {
	packages, positions := parseProduct(t)
	for _, files := range packages {
		variables := map[string]bool{}
		for _, file := range files {
			for _, declaration := range file.Decls {
				if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.VAR {
					for _, spec := range group.Specs {
						for _, name := range spec.(*ast.ValueSpec).Names {
							variables[name.Name] = name.Name != "_"
						}
					}
				}
			}
		}
		for _, file := range files {
			for node := range ast.Preorder(file) {
				for _, target := range listAssignedExpressions(node) {
					if name := findRootName(target); variables[name] {
						t.Errorf("%s: assigns to %s, a package variable or a name that shadows one", positions.Position(target.Pos()), name)
					}
				}
			}
		}
	}
}

func listAssignedExpressions(node ast.Node) []ast.Expr {
	switch statement := node.(type) {
	case *ast.AssignStmt:
		return statement.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{statement.X}
	}
	return nil
}

// findRootName returns "a" for a, *a, a.b and a[b].
func findRootName(expression ast.Expr) string {
	switch e := expression.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.StarExpr:
		return findRootName(e.X)
	case *ast.SelectorExpr:
		return findRootName(e.X)
	case *ast.IndexExpr:
		return findRootName(e.X)
	}
	return ""
}
