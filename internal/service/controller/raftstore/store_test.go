package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/hashicorp/raft"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
)

func makeStoreOptions(t *testing.T) Options {
	credentials := testutil.MustSucceed(testutil.MustSucceed(pki.NewAuthority(pki.NewClusterID())).Issue(controlapi.ControllerPeer(1)))
	return Options{Credentials: credentials, ControllerCount: 3, DataDirectory: t.TempDir(), AllowEmpty: true}
}

func openStore(options Options) *Store {
	return testutil.MustSucceed(Open(options, slog.New(slog.DiscardHandler)))
}

func writeSnapshot(t *testing.T, store raft.SnapshotStore, term, index uint64, data []byte) {
	_, transport := raft.NewInmemTransport("")
	sink := testutil.MustSucceed(store.Create(raft.SnapshotVersionMax, index, term, MakeConfiguration(3), BootstrapIndex, transport))
	testutil.MustSucceed(sink.Write(data))
	testutil.RequireNoError(t, sink.Close())
}

// fillStore leaves a vote, two snapshots and the entries 4 to 6.
func fillStore(t *testing.T, options Options) {
	store := openStore(options)
	defer store.Close()
	for index := uint64(1); index <= 6; index++ {
		testutil.RequireNoError(t, store.StoreLog(&raft.Log{Index: index, Term: 2, Data: []byte("entry")}))
		if index == 2 || index == 4 {
			writeSnapshot(t, store.snapshots, 2, index, []byte("state"))
			testutil.RequireNoError(t, store.DeleteRange(1, index-1))
		}
	}
	testutil.RequireNoError(t, store.SetUint64([]byte("term"), 2))
}

// describeStore returns all that Raft reads at a start.
func describeStore(store *Store) (contents []any) {
	for index := testutil.MustSucceed(store.FirstIndex()); index <= testutil.MustSucceed(store.LastIndex()); index++ {
		var entry raft.Log
		contents = append(contents, store.GetLog(index, &entry), entry)
	}
	meta, reader, err := store.snapshots.Open(testutil.MustSucceed(store.snapshots.List())[0].ID)
	if err != nil {
		return append(contents, err)
	}
	defer reader.Close()
	meta.Peers = nil
	return append(contents, store.values, *meta, testutil.MustSucceed(io.ReadAll(reader)))
}

func TestEveryFlippedByteIsDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	options := makeStoreOptions(t)
	fillStore(t, options)
	original, store := os.DirFS(options.DataDirectory), openStore(options)
	expected := describeStore(store)
	testutil.RequireNoError(t, store.Close())
	paths := append(testutil.MustSucceed(filepath.Glob(filepath.Join(options.DataDirectory, "snapshots/*/*"))), store.path)
	for _, path := range paths {
		intact := testutil.MustSucceed(os.ReadFile(path))
		for offset := range intact {
			damaged := bytes.Clone(intact)
			damaged[offset] ^= 1 << (offset % 3)
			testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
			store := &Store{logFile: newLogFile(store.path), snapshots: store.snapshots}
			store.syncFile = func(*os.File) error { return nil }
			err := store.loadAndVerify()
			isHarmless := err == nil && path != store.path && reflect.DeepEqual(describeStore(store), expected)
			if !isHarmless && !errors.Is(err, ErrLostDisk) {
				t.Fatalf("path=%q offset=%d: error=%v, expected a lost disk or unchanged contents", path, offset, err)
			}
			store.close()
		}
		testutil.RequireNoError(t, os.WriteFile(path, intact, 0o600))
	}

	for name, damage := range map[string]func(string) error{
		"truncated log": func(path string) error { return os.Truncate(filepath.Join(path, logFileName), store.size-1) },
		"no log":        func(path string) error { return os.Remove(filepath.Join(path, logFileName)) },
		"no snapshots":  func(path string) error { return os.RemoveAll(filepath.Join(path, snapshotDirectoryName)) },
	} {
		options.DataDirectory = t.TempDir()
		testutil.RequireNoError(t, errors.Join(os.CopyFS(options.DataDirectory, original), damage(options.DataDirectory)))
		store := openStore(options)
		if store.getCounter(dataLossKey) == 0 || store.lastIndex != 0 || len(testutil.MustSucceed(store.snapshots.List())) != 0 {
			t.Errorf("%s: the store is not an empty one that has lost data", name)
		}
		testutil.RequireNoError(t, store.Close())
	}
}

func TestReadOfCorruptEntryEndsTheUseOfTheLog(t *testing.T) {
	options := makeStoreOptions(t)
	fillStore(t, options)
	store := openStore(options)
	defer store.Close()
	testutil.MustSucceed(store.file.WriteAt([]byte("E"), store.offsets[5]+frameHeaderSize+entryHeaderSize))
	if err := store.GetLog(5, new(raft.Log)); !errors.Is(err, ErrLostDisk) || !errors.Is(store.CheckIntact(), ErrLostDisk) {
		t.Errorf("GetLog = %v and CheckIntact = %v, expected a lost disk", err, store.CheckIntact())
	}
}

// A power loss keeps the synced file, and any of the later writes.
func TestPowerLossKeepsAcknowledgedEntriesAndIsNoCorruption(t *testing.T) {
	log := newLogFile(filepath.Join(t.TempDir(), logFileName))
	defer log.close()
	var synced []byte
	var isRenameSynced bool
	var acknowledgedIndex uint64
	requireIntact := func(image []byte) {
		recovered := newLogFile(filepath.Join(t.TempDir(), logFileName))
		defer recovered.close()
		testutil.RequireNoError(t, os.WriteFile(recovered.path, image, 0o600))
		if err := recovered.load(); err != nil || recovered.lastIndex < acknowledgedIndex {
			t.Fatalf("error=%v last_index=%d, expected at least %d", err, recovered.lastIndex, acknowledgedIndex)
		}
	}
	log.syncFile = func(file *os.File) error {
		if file.Name() == filepath.Dir(log.path) {
			isRenameSynced = true
			return nil
		}
		written := testutil.MustSucceed(io.ReadAll(io.NewSectionReader(file, 0, 1<<20)))
		if isRenameSynced {
			requireIntact(append(bytes.Clone(written[:logHeaderSize]), synced[logHeaderSize:]...))
			requireIntact(append(bytes.Clone(synced), "torn"...))
		}
		synced = written
		return nil
	}
	testutil.RequireNoError(t, log.replaceContents(nil, noEntries))
	for index := uint64(1); index <= 3; index++ {
		testutil.RequireNoError(t, log.StoreLog(&raft.Log{Index: index, Data: []byte("entry")}))
		acknowledgedIndex = index
		requireIntact(synced)
	}
	if !isRenameSynced {
		t.Error("the directory was not synced")
	}
}

func TestEveryChangeOfTheStoreIsSyncedBeforeItReturns(t *testing.T) {
	store := openStore(makeStoreOptions(t))
	defer store.Close()
	if reflect.ValueOf(store.syncFile).Pointer() != reflect.ValueOf((*os.File).Sync).Pointer() {
		t.Error("syncFile is not (*os.File).Sync")
	}
	// durableName is the file that the directory has held since its last sync.
	durableName, images := testutil.MustSucceed(os.Stat(store.path)), map[*os.File][]byte{}
	requireSynced := func(step string) {
		if !bytes.Equal(images[store.file], testutil.MustSucceed(os.ReadFile(store.path))) {
			t.Errorf("%s: the file has unsynced contents", step)
		}
	}
	store.syncFile = func(file *os.File) error {
		if file.Name() == filepath.Dir(store.path) {
			requireSynced("rename")
			durableName = testutil.MustSucceed(os.Stat(store.path))
		} else {
			images[file] = testutil.MustSucceed(io.ReadAll(io.NewSectionReader(file, 0, 1<<20)))
		}
		return nil
	}
	for index, change := range []func() error{
		func() error { return store.StoreLogs([]*raft.Log{{Index: 1}, {Index: 2}}) },
		func() error { return store.SetUint64([]byte("term"), 2) },
		func() error { return store.DeleteRange(2, 2) },
		func() error { return store.Set([]byte("vote"), []byte("1")) },
	} {
		testutil.RequireNoError(t, change())
		requireSynced(fmt.Sprint("change_index=", index))
		if !os.SameFile(durableName, testutil.MustSucceed(os.Stat(store.path))) {
			t.Errorf("change_index=%d: the directory has an unsynced rename", index)
		}
	}
}
