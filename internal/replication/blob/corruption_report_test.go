package blob

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// The sector of a corrupt copy may also hold frames that the next start would replay.
func TestCorruptCopyFlushesTheIndex(t *testing.T) {
	directory := t.TempDir()
	store := testutil.MustSucceed(storage.Open(storage.Options{Directory: directory, AllowEmpty: true}))
	defer store.Close()
	address, batch := Address{Owner: "owner", CopyID: CopyID{Blob: ID{1}}}, &storage.Batch{}
	batch.PutBlob(address.StorageKey(), EncodeHeader(address.StorageKey(), &Header{ExtentSize: 1000, Digests: []uint64{0}}),
		storage.PreparedBlob{Data: make([]byte, 1000+checksumSize)})
	testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, store, batch))
	listTables := func() []string {
		return testutil.MustSucceed(filepath.Glob(filepath.Join(directory, "index", "*.sst")))
	}
	oldTables := listTables()
	if err := NewDevice(1, 1, store).VerifyCopy(address); err == nil {
		t.Fatal("a copy without checksums has passed the verification")
	}
	for deadline := time.Now().Add(time.Minute); slices.Equal(listTables(), oldTables); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("tables=%q, expected a new one", oldTables)
		}
	}
}
