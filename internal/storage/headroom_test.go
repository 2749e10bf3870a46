package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestHeadroomMovesWithIndex(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.IndexDirectory = ""
	testutil.RequireNoError(t, openDevice(t, options).Close())
	options = buildFaultOptions(filesystem)
	testutil.RequireNoError(t, errors.Join(filesystem.MkdirAll(options.IndexDirectory, 0o700),
		filesystem.Rename(testDirectory+"/"+indexDirectoryName, recoveredIndexPath), filesystem.RemoveAll(testDirectory+"/"+indexDirectoryName)))
	testutil.RequireNoError(t, openDevice(t, options).Close())
	paths := slices.DeleteFunc(listFiles(filesystem), func(path string) bool { return !strings.HasSuffix(path, "/"+headroomName) })
	if expected := []string{recoveredIndexPath + "/" + headroomName}; !slices.Equal(paths, expected) {
		t.Errorf("paths=%q, expected %q", paths, expected)
	}
}
