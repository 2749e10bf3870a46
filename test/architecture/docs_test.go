package architecture_test

import (
	"go/ast"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

var (
	// qualifiedNamePattern matches `package.Name`, `Type.method` and `camelCase`.
	qualifiedNamePattern = regexp.MustCompile("`([a-zA-Z0-9]+(?:\\.[a-zA-Z]+)+|[a-z]+[A-Z][a-zA-Z]+)`")
	sourcePathPattern    = regexp.MustCompile("`([a-z0-9/_]+\\.go)`")
	linkPattern          = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern       = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern     = regexp.MustCompile(`[^a-z0-9_ -]`)
)

func readText(path string) string { return string(testutil.MustSucceed(os.ReadFile(path))) }

func TestArchitecturePageNamesExistingCode(t *testing.T) {
	files, isDeclared := parseSources(t), map[string]bool{}
	for _, file := range files {
		for node := range ast.Preorder(file) {
			switch declaration := node.(type) {
			case *ast.FuncDecl:
				isDeclared[declaration.Name.Name] = true
			case *ast.TypeSpec:
				isDeclared[declaration.Name.Name] = true
			}
		}
	}
	page := readText("../../docs/architecture.md")
	for _, match := range qualifiedNamePattern.FindAllStringSubmatch(page, -1) {
		if name := match[1][strings.LastIndex(match[1], ".")+1:]; !isDeclared[name] {
			t.Errorf("no function or type has the name=%s", match[1])
		}
	}
	for _, match := range sourcePathPattern.FindAllStringSubmatch(page, -1) {
		if files[match[1]] == nil {
			t.Errorf("file=%s does not exist", match[1])
		}
	}
}

func hasAnchor(page, anchor string) bool {
	for _, match := range headingPattern.FindAllStringSubmatch(page, -1) {
		if strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestLinksInTheDocsResolve(t *testing.T) {
	for _, path := range append(testutil.MustSucceed(filepath.Glob("../../docs/*.md")), testutil.MustSucceed(filepath.Glob("../../*.md"))...) {
		for _, match := range linkPattern.FindAllStringSubmatch(readText(path), -1) {
			target, anchor := path, match[2]
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(path), match[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !hasAnchor(readText(target), anchor) {
				t.Errorf("page=%s has the broken link %s", path, match[0])
			}
		}
	}
}
