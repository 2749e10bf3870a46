package controlapi

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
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

func TestFlippedByteNeverAltersTheLoadedCatalog(t *testing.T) {
	stored, first := catalogFile{directory: t.TempDir()}, catalogtest.NewMap(catalogtest.Options{})
	defer stored.close()
	delta := catalog.Delta{Revision: first.Revision + 1, AreRemovalsPaused: new(true)}
	testutil.RequireNoError(t, stored.save(first, nil))
	testutil.RequireNoError(t, stored.save(catalogtest.Apply(first, delta), [][]byte{delta.Encode()}))
	path := filepath.Join(stored.directory, catalogFileName)
	intact := testutil.MustSucceed(os.ReadFile(path))
	for offset := range intact {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
		loaded, err := (&catalogFile{directory: stored.directory}).load()
		if err != nil || loaded.Revision != 0 && !bytes.Equal(loaded.Snapshot().Encode(), first.Snapshot().Encode()) {
			t.Fatalf("offset=%d: error=%v, expected no catalog or the one before the damage", offset, err)
		}
	}
}

func TestCatalogFileOfFormat1IsLoadedAndRewritten(t *testing.T) {
	stored, m := catalogFile{directory: t.TempDir()}, catalogtest.NewMap(catalogtest.Options{})
	defer stored.close()
	path, body := filepath.Join(stored.directory, catalogFileName), m.Snapshot().Encode()
	body[0] = 1
	testutil.RequireNoError(t, os.WriteFile(path, append(appendFrameHeader([]byte{1}, body), body...), 0o600))
	if loaded := testutil.MustSucceed(stored.load()); loaded.Revision != m.Revision {
		t.Fatalf("revision=%d, expected %d", loaded.Revision, m.Revision)
	}
	delta := catalog.Delta{Revision: m.Revision + 1}
	testutil.RequireNoError(t, stored.save(catalogtest.Apply(m, delta), [][]byte{delta.Encode()}))
	version, loaded := testutil.MustSucceed(os.ReadFile(path))[0], testutil.MustSucceed(stored.load())
	if version != catalogFileVersion || loaded.Revision != delta.Revision {
		t.Errorf("version=%d revision=%d, expected %d and %d", version, loaded.Revision, catalogFileVersion, delta.Revision)
	}
}
