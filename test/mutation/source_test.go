package mutation_test

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"ringstore/internal/testing/testutil"
)

// declaration is source[start:end], where source is the content of the file at path.
type declaration struct {
	path, source string
	start, end   int
}

func (d declaration) getText() string { return d.source[d.start:d.end] }

// declarationCache maps a package path to the result of parseDeclarations.
var declarationCache sync.Map

// parseDeclarations returns the top-level functions, methods, variables and constants of packagePath by name.
func parseDeclarations(packagePath string) map[string][]declaration {
	if cached, found := declarationCache.Load(packagePath); found {
		return cached.(map[string][]declaration)
	}
	directory, declarations := filepath.Join(moduleDirectory, "internal", packagePath), map[string][]declaration{}
	for _, fileName := range testutil.MustSucceed(build.ImportDir(directory, 0)).GoFiles {
		path := filepath.Join(directory, fileName)
		source := string(testutil.MustSucceed(os.ReadFile(path)))
		file := testutil.MustSucceed(parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution))
		ast.Inspect(file, func(node ast.Node) bool {
			var name string
			switch typed := node.(type) {
			case *ast.FuncDecl:
				name = typed.Name.Name
			case *ast.ValueSpec:
				name = typed.Names[0].Name
			default:
				return true
			}
			start, end := int(node.Pos()-file.FileStart), int(node.End()-file.FileStart)
			declarations[name] = append(declarations[name], declaration{path, source, start, end})
			return false
		})
	}
	declarationCache.Store(packagePath, declarations)
	return declarations
}

// findDeclaration returns the declaration that m changes.
func (m mutation) findDeclaration(t *testing.T) (found declaration) {
	t.Helper()
	matchCount := 0
	for _, d := range parseDeclarations(m.packagePath)[m.function] {
		if count := strings.Count(d.getText(), m.oldText); count > 0 {
			matchCount += count
			found = d
		}
	}
	if matchCount != 1 {
		t.Fatalf("package=%s function=%s contains old_text=%q %d times, expected 1", m.packagePath, m.function, m.oldText, matchCount)
	}
	return found
}

// mutateSource returns the path of the file that m changes, and its changed content.
func (m mutation) mutateSource(t *testing.T) (path string, mutant []byte) {
	t.Helper()
	d := m.findDeclaration(t)
	return d.path, []byte(d.source[:d.start] + strings.Replace(d.source[d.start:], m.oldText, m.newText, 1))
}
