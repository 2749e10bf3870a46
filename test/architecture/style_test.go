package architecture_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// sourceTree holds the module's Go files, tests included, by directory and package name.
type sourceTree struct {
	positions *token.FileSet
	packages  map[string][]*ast.File
}

func parseSourceTree(t *testing.T) sourceTree {
	tree := sourceTree{positions: token.NewFileSet(), packages: map[string][]*ast.File{}}
	for _, root := range []string{"../../cmd", sourceDirectory, ".."} {
		err := filepath.WalkDir(root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(name) != ".go" {
				return err
			}
			file, err := parser.ParseFile(tree.positions, name, nil, parser.SkipObjectResolution|parser.ParseComments)
			if err == nil && !ast.IsGenerated(file) {
				key := filepath.Join(filepath.Dir(name), file.Name.Name)
				tree.packages[key] = append(tree.packages[key], file)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return tree
}

// checkNodes fails for each node of the hand-written files for which isViolation holds. info lacks the imported types,
// which spares compiling the module; go vet reports the unkeyed literals of those.
func checkNodes(t *testing.T, message string, isViolation func(info *types.Info, node ast.Node) bool) {
	tree := parseSourceTree(t)
	for name, files := range tree.packages {
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
		// Each import is an error.
		_, _ = (&types.Config{Error: func(error) {}}).Check(name, tree.positions, files, info)
		for _, file := range files {
			for node := range ast.Preorder(file) {
				if isViolation(info, node) {
					t.Errorf("%v: %s", tree.positions.Position(node.Pos()), message)
				}
			}
		}
	}
}

func TestLiteralsWithAdjacentBooleansAreKeyed(t *testing.T) {
	checkNodes(t, "name the fields of this literal, because its adjacent booleans are easy to swap", isUnkeyedWithAdjacentBooleans)
}

func isUnkeyedWithAdjacentBooleans(info *types.Info, node ast.Node) bool {
	literal, isLiteral := node.(*ast.CompositeLit)
	if !isLiteral || len(literal.Elts) == 0 || info.TypeOf(literal) == nil {
		return false
	}
	if _, isKeyed := literal.Elts[0].(*ast.KeyValueExpr); isKeyed {
		return false
	}
	literalType := info.TypeOf(literal).Underlying()
	if pointer, isPointer := literalType.(*types.Pointer); isPointer {
		literalType = pointer.Elem().Underlying()
	}
	fields, isStruct := literalType.(*types.Struct)
	for index := 1; isStruct && index < fields.NumFields(); index++ {
		if isBoolean(fields.Field(index-1)) && isBoolean(fields.Field(index)) {
			return true
		}
	}
	return false
}

func isBoolean(field *types.Var) bool {
	return types.Identical(field.Type().Underlying(), types.Typ[types.Bool])
}

func TestHeadersHaveNoSideEffects(t *testing.T) {
	checkNodes(t, "move the statement out of this header", func(_ *types.Info, node ast.Node) bool {
		switch statement := node.(type) {
		case *ast.IfStmt:
			return hasSideEffect(statement.Init)
		case *ast.SwitchStmt:
			return hasSideEffect(statement.Init)
		}
		return false
	})
}

// hasSideEffect admits declarations, and the assignment of a single call whose last result is an error.
func hasSideEffect(initializer ast.Stmt) bool {
	assignment, isAssignment := initializer.(*ast.AssignStmt)
	if !isAssignment {
		return initializer != nil
	}
	last, isIdentifier := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	assignsError := isIdentifier && len(assignment.Rhs) == 1 && strings.HasSuffix(strings.ToLower(last.Name), "err")
	return assignment.Tok != token.DEFINE && !assignsError
}
