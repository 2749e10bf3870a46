package pki

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestFileIsSyncedBeforeItsRenameAndDirectoryAfterIt(t *testing.T) {
	type syncCall struct{ isDirectory, isRenamed bool }
	var calls []syncCall
	path := filepath.Join(t.TempDir(), "secret")
	syncFile = func(file *os.File) error {
		_, err := os.Stat(path)
		calls = append(calls, syncCall{isDirectory: file.Name() == filepath.Dir(path), isRenamed: err == nil})
		return nil
	}
	defer func() { syncFile = (*os.File).Sync }()
	expected := []syncCall{{isDirectory: false, isRenamed: false}, {isDirectory: true, isRenamed: true}}
	if err := WriteSecretFile(path, []byte("content")); err != nil || !slices.Equal(calls, expected) {
		t.Errorf("calls=%+v error=%v, expected %+v", calls, err, expected)
	}
}
