package control

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"ringstore/internal/catalog"
	"ringstore/internal/catalog/catalogtest"
)

func TestSavedRevisionIsSynced(t *testing.T) {
	stored := catalogFile{directory: t.TempDir()}
	defer stored.close()
	// syncedFile is the state of the file at its last sync, and syncedEntry the file that the synced directory names.
	var syncedFile, syncedEntry os.FileInfo
	statCatalog := func() (os.FileInfo, error) { return os.Stat(stored.directory + "/" + catalogFileName) }
	syncFile = func(file *os.File) (err error) {
		if file.Name() == stored.directory {
			syncedEntry, err = statCatalog()
		} else {
			syncedFile, err = file.Stat()
		}
		return err
	}
	defer func() { syncFile = (*os.File).Sync }()
	m := catalogtest.NewMap(catalogtest.Options{})
	for _, deltas := range [][][]byte{nil, {(&catalog.Delta{Revision: m.Revision + 1}).Encode()}, nil} {
		if err := stored.save(m, deltas); err != nil {
			t.Fatal(err)
		}
		current, err := statCatalog()
		if err != nil || !os.SameFile(current, syncedEntry) || !os.SameFile(current, syncedFile) || current.Size() != syncedFile.Size() {
			t.Fatalf("revision=%d would not survive a power loss: error=%v", m.Revision, err)
		}
		m = catalogtest.Apply(m, catalog.Delta{})
	}
}

func TestRestartsOnFullFilesystemAppendToCatalog(t *testing.T) {
	stored, m := catalogFile{directory: t.TempDir()}, catalogtest.NewMap(catalogtest.Options{})
	if err := stored.save(m, nil); err != nil {
		t.Fatal(err)
	}
	syncFile = func(file *os.File) error {
		if strings.HasSuffix(file.Name(), ".tmp") {
			return syscall.ENOSPC
		}
		return nil
	}
	defer func() { syncFile = (*os.File).Sync; stored.close() }()
	for range 3 {
		if _, err := stored.file.WriteString(strings.Repeat("torn", 100)); err != nil {
			t.Fatal(err)
		}
		stored.close()
		stored = catalogFile{directory: stored.directory}
		if loaded, err := stored.load(); err != nil || loaded.Revision != m.Revision {
			t.Fatalf("load() did not return revision=%d: error=%v", m.Revision, err)
		}
		for range 2 {
			m = catalogtest.Apply(m, catalog.Delta{})
			if err := stored.save(m, [][]byte{(&catalog.Delta{Revision: m.Revision}).Encode()}); err != nil {
				t.Fatal(err)
			}
		}
	}
}
