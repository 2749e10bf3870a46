package raftstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"

	"ringstore/internal/testing/testutil"
)

// A rename has the effect of a lazy unmount: open files keep working, and the path leads to another directory.
func TestReplacedDataDirectoryLosesNoEntry(t *testing.T) {
	t.Parallel()
	options, moved := makeStoreOptions(t), filepath.Join(t.TempDir(), "moved")
	fillStore(t, options)
	store, directory := openStore(options), options.DataDirectory
	testutil.RequireNoError(t, errors.Join(os.Rename(directory, moved), os.Mkdir(directory, 0o700)))
	_, transport := raft.NewInmemTransport("")
	_, snapshotErr := store.snapshots.Create(raft.SnapshotVersionMax, 6, 2, MakeConfiguration(3), BootstrapIndex, transport)
	if compactionErr := store.DeleteRange(1, 4); snapshotErr == nil || compactionErr == nil {
		t.Errorf("snapshot_error=%v compaction_error=%v, expected two errors", snapshotErr, compactionErr)
	}
	testutil.RequireNoError(t, errors.Join(store.StoreLog(&raft.Log{Index: 7, Term: 2}), store.Close()))
	if entries := testutil.MustSucceed(os.ReadDir(directory)); len(entries) > 0 {
		t.Errorf("the other directory has entries=%v", entries)
	}
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(moved, directory)))
	store = openStore(options)
	defer store.Close()
	if lastIndex := testutil.MustSucceed(store.LastIndex()); lastIndex != 7 {
		t.Errorf("last_index=%d, expected the acknowledged entry 7", lastIndex)
	}
}
