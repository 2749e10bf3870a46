package architecture_test

import (
	"flag"
	"go/ast"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

// releasedTuplesPath has one line for each struct that a release encodes by position: its name, and its fields in order.
const releasedTuplesPath = "testdata/released_tuples.txt"

const fieldSeparator = "; "

var updatesTuples = flag.Bool("update-tuples", false, "write the current tuples to "+releasedTuplesPath+", for a release")

// listTupleNames returns the types that the msgp directives of file encode as arrays.
func listTupleNames(file *ast.File) (names []string) {
	for _, group := range file.Comments {
		for _, comment := range group.List {
			if words := strings.Fields(comment.Text); words[0] == "//msgp:tuple" || words[0] == "//msgp:vartuple" {
				names = append(names, words[1:]...)
			}
		}
	}
	return names
}

// listEncodedFields returns the name and type of each field that is not tagged `msg:"-"`.
func listEncodedFields(structure *ast.StructType) (fields []string) {
	for _, field := range structure.Fields.List {
		if field.Tag != nil && reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("msg") == "-" {
			continue
		}
		typeName := types.ExprString(field.Type)
		if len(field.Names) == 0 {
			fields = append(fields, typeName)
		}
		for _, name := range field.Names {
			fields = append(fields, name.Name+" "+typeName)
		}
	}
	return fields
}

// collectTuples returns the fields of each tuple by DIRECTORY.TYPE.
func collectTuples(tree sourceTree) map[string][]string {
	tuples := map[string][]string{}
	for packageKey, files := range tree.packages {
		directory := strings.TrimPrefix(filepath.Dir(packageKey), sourceDirectory+"/")
		for _, file := range files {
			names := listTupleNames(file)
			for node := range ast.Preorder(file) {
				if spec, isType := node.(*ast.TypeSpec); isType && slices.Contains(names, spec.Name.Name) {
					if structure, isStruct := spec.Type.(*ast.StructType); isStruct {
						tuples[directory+"."+spec.Name.Name] = listEncodedFields(structure)
					}
				}
			}
		}
	}
	return tuples
}

// A decoder of tuples skips unknown fields and zeroes absent ones, so a moved or removed field would silently take the value of another.
func TestTuplesKeepReleasedFields(t *testing.T) {
	tuples := collectTuples(parseSourceTree(t))
	if *updatesTuples {
		var text strings.Builder
		for _, name := range slices.Sorted(maps.Keys(tuples)) {
			text.WriteString(name + ": " + strings.Join(tuples[name], fieldSeparator) + "\n")
		}
		testutil.RequireNoError(t, os.WriteFile(releasedTuplesPath, []byte(text.String()), 0o644))
	}
	for line := range strings.Lines(string(testutil.MustSucceed(os.ReadFile(releasedTuplesPath)))) {
		name, fieldList, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": ")
		expected := slices.DeleteFunc(strings.Split(fieldList, fieldSeparator), func(field string) bool { return field == "" })
		actual, found := tuples[name]
		switch {
		case !found:
			t.Errorf("tuple=%s is missing: remove its line from %s only if no release stores it, and no supported one sends it",
				name, releasedTuplesPath)
		case len(actual) < len(expected) || !slices.Equal(actual[:len(expected)], expected):
			t.Errorf("tuple=%s has fields=%q, expected the prefix %q: append new fields, and edit %s only for a rename",
				name, actual, expected, releasedTuplesPath)
		}
	}
}
