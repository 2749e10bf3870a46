package mutation_test

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

// newExportImporter reads imported packages from the build cache.
func newExportImporter(files *token.FileSet) types.Importer {
	command := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}}={{.Export}}", "./internal/...")
	command.Dir, command.Stderr = moduleDirectory, os.Stderr
	exportPaths := map[string]string{}
	for line := range strings.Lines(string(testutil.MustSucceed(command.Output()))) {
		importPath, exportPath, _ := strings.Cut(strings.TrimSpace(line), "=")
		exportPaths[importPath] = exportPath
	}
	return importer.ForCompiler(files, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) })
}

// parseWithoutBodies returns the files of packagePath by path.
func parseWithoutBodies(files *token.FileSet, packagePath string) map[string]*ast.File {
	directory, parsed := filepath.Join(moduleDirectory, "internal", packagePath), map[string]*ast.File{}
	for _, fileName := range testutil.MustSucceed(build.ImportDir(directory, 0)).GoFiles {
		path := filepath.Join(directory, fileName)
		parsed[path] = testutil.MustSucceed(parser.ParseFile(files, path, nil, parser.SkipObjectResolution))
		for _, declaration := range parsed[path].Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
				function.Body = nil
			}
		}
	}
	return parsed
}

// TestMutantsCompile type-checks the changed file of each mutant, which takes a fraction of the time of a build.
func TestMutantsCompile(t *testing.T) {
	files, packages := token.NewFileSet(), map[string]map[string]*ast.File{}
	exports := newExportImporter(files)
	runForMutations(t, func(t *testing.T, m mutation, _ []string) {
		if packages[m.packagePath] == nil {
			packages[m.packagePath] = parseWithoutBodies(files, m.packagePath)
		}
		mutantPath, mutant := m.mutateSource(t)
		changed, err := parser.ParseFile(files, mutantPath, mutant, parser.SkipObjectResolution)
		testutil.RequireNoError(t, err)
		checked := []*ast.File{changed}
		for path, file := range packages[m.packagePath] {
			if path != mutantPath {
				checked = append(checked, file)
			}
		}
		configuration := types.Config{Importer: exports, Error: func(err error) {
			if strings.HasPrefix(err.Error(), mutantPath) {
				t.Error(err)
			}
		}}
		_, _ = configuration.Check(m.packagePath, files, checked, nil) // The files without bodies always have errors.
	})
}
