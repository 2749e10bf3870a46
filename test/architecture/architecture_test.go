// Package architecture_test checks the rules that hold for the source code as a whole.
package architecture_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const sourceDirectory = "../../internal"

// layers lists the directories of sourceDirectory from the lowest layer up. A package imports none of a higher layer.
var layers = []string{"base", "transport", "cluster", "testing", "storage", "replication", "domain", "service", "tools", "app"}

// withoutStorage lists the services that must not open a disk.
var withoutStorage = []string{"service/s3/", "service/daemon/"}

// restrictedNames maps each identifier that can destroy data to the only packages, files or functions that use it. One with none is only for tests.
var restrictedNames = map[string][]string{
	"DeleteBlob":             {"domain/removal/blob_removal.go:buildRemoval"},
	"SetBlobHeader":          {"domain/removal/blob_removal.go:setTrashedAt"},
	"CommitRemoval":          {"domain/removal/blob_removal.go:commitRemoval"},
	"ExecuteRecordRemoval":   {"domain/removal/records.go:commitRecordRemoval"},
	"ExecuteRemovals":        {"domain/removal/versions.go:executeBatch", "domain/object/removals.go:ExecuteRemoval"},
	"ExecuteRemoval":         {},
	"CommitTransition":       {"domain/removal/transitions.go:commitTransition"},
	"DropPages":              {"domain/removal/lost_pages.go:handleLostPages"},
	"RaiseFence":             {"domain/removal/blob_removal.go:raiseFenceBatch"},
	"OperationDelete":        {"storage/"},
	"OperationDeleteBlob":    {"storage/"},
	"OperationSetBlobHeader": {"storage/"},
	// An Install replaces the records of a replica with those of a later checkpoint.
	"removeRecordLocked": {
		"replication/register/replica_removal.go:ExecuteRecordRemoval", "replication/register/replica_checkpoint.go:switchPartLocked",
	},
	// Only removeRecordLocked deletes a record. The others delete entries of their own indexes.
	"Delete": {
		"replication/register/replica.go:removeRecordLocked", "replication/register/replica.go:putRecordLocked",
		"replication/register/replica_checkpoint.go:pruneChanges", "replication/register/replica_predecessors.go:prunePredecessorsLocked",
		"domain/repair/progress_store.go", "domain/removal/trash.go", "replication/blob/quarantine.go", "domain/removal/log_intent.go",
		"domain/removal/log_trim.go", "service/node/bucket_evidence.go:storeEvidence", "storage/",
	},
}

// parseSources returns the files that a release can contain, by their path in sourceDirectory.
func parseSources(t *testing.T) map[string]*ast.File {
	files := map[string]*ast.File{}
	err := fs.WalkDir(os.DirFS(sourceDirectory), ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") && !strings.HasSuffix(path.Dir(name), "test") {
			files[name], err = parser.ParseFile(token.NewFileSet(), path.Join(sourceDirectory, name), nil, parser.SkipObjectResolution)
		}
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("parsed file_count=%d: %v", len(files), err)
	}
	return files
}

func getLayer(name string) string { return strings.Split(name, "/")[0] }

func listImportedLayers(file *ast.File) (importedLayers []string) {
	for _, imported := range file.Imports {
		if name, isInternal := strings.CutPrefix(strings.Trim(imported.Path.Value, `"`), "ringstore/internal/"); isInternal {
			importedLayers = append(importedLayers, getLayer(name))
		}
	}
	return importedLayers
}

func TestImportsFollowTheLayers(t *testing.T) {
	for name, file := range parseSources(t) {
		importer := getLayer(name)
		if slices.Index(layers, importer) < 0 {
			t.Fatalf("layers lacks directory=%s", importer)
		}
		isWithoutStorage := slices.ContainsFunc(withoutStorage, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		for _, imported := range listImportedLayers(file) {
			if slices.Index(layers, imported) > slices.Index(layers, importer) || imported == "storage" && isWithoutStorage {
				t.Errorf("%s may not import layer=%s", name, imported)
			}
		}
	}
}

func TestOnlyPackageRemovalDestroysData(t *testing.T) {
	files, canBuildBatch, isUsed := parseSources(t), map[string]bool{}, map[string]bool{}
	for name, file := range files {
		if slices.Contains(listImportedLayers(file), "storage") {
			canBuildBatch[path.Dir(name)] = true
		}
	}
	for name, file := range files {
		for _, declaration := range file.Decls {
			location := name
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
				location += ":" + function.Name.Name
			}
			for _, selected := range listSelectedNames(declaration) {
				allowed := restrictedNames[selected]
				if allowed == nil || selected == "Delete" && !canBuildBatch[path.Dir(name)] {
					continue
				}
				isUsed[selected] = true
				if !slices.ContainsFunc(allowed, func(prefix string) bool { return strings.HasPrefix(location, prefix) }) {
					t.Errorf("%s uses %s, which only %v may use", location, selected, allowed)
				}
			}
		}
	}
	for name, allowed := range restrictedNames {
		if !isUsed[name] && len(allowed) > 0 {
			t.Errorf("no code uses the restricted name=%s, so it may have been renamed", name)
		}
	}
}

// listSelectedNames returns the right side of each selector expression, except for those of package slices.
func listSelectedNames(declaration ast.Decl) (names []string) {
	for node := range ast.Preorder(declaration) {
		if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
			if receiver, isIdentifier := selector.X.(*ast.Ident); !isIdentifier || receiver.Name != "slices" {
				names = append(names, selector.Sel.Name)
			}
		}
	}
	return names
}
