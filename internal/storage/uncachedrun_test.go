package storage

import (
	"bytes"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestUncachedViewReadsRunOnlyWithClientPriority(t *testing.T) {
	for priority, expectedCount := range map[Priority]int{PriorityClient: 1, PriorityMaintenance: 0} {
		device, filesystem := openWithBlobs(t)
		keys := []string{"a1", "a2", "a3"}
		for _, key := range keys {
			blob := PreparedBlob{Data: makeTestBlob(key), RunKeyLength: 1}
			testutil.RequireNoError(t, prepareAndCommit(device, Operation{Kind: OperationPutBlob, Key: []byte(key), Blob: blob}))
		}
		view, release := WithoutCaches(device, priority)
		for _, key := range keys[:2] {
			if data := testutil.MustSucceed(readWholeBlob(view, key)); !bytes.Equal(data, makeTestBlob(key)) {
				t.Errorf("priority=%d: key=%s has data=%.8q", priority, key, data)
			}
		}
		// Only a view that has already read the last blob still returns its original bytes.
		filesystem.runLocked(func() { filesystem.findInode(firstContainerPath).data[findLocation(device, "a3").offset] = 0 })
		countIntact := func(view Store) int {
			return bytes.Count(testutil.MustSucceed(readWholeBlob(view, "a3"))[:2], []byte("a3"))
		}
		nextView, releaseNext := WithoutCaches(device, priority)
		if count, nextCount := countIntact(view), countIntact(nextView); count != expectedCount || nextCount != 0 {
			t.Errorf("priority=%d: intact_count=%d, and %d in the next view, expected %d and 0", priority, count, nextCount, expectedCount)
		}
		release()
		releaseNext()
	}
}
