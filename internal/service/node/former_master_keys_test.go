package node

import (
	"slices"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

func TestDiskKeepsLatestKeyOfEachFormerRecoveryKey(t *testing.T) {
	device := testutil.MustSucceed(storage.Open(storage.Options{Directory: t.TempDir(), ClusterID: "cluster", DeviceID: 1, AllowEmpty: true}))
	defer device.Close()
	makeID := func(generation, fingerprint uint32) uint64 {
		return uint64(catalog.MakeMasterKeyID(generation, fingerprint))
	}
	for _, step := range []struct{ added, expected []uint64 }{
		{[]uint64{0, makeID(1, 9)}, nil},
		{[]uint64{makeID(1, 9), makeID(2, 9), makeID(3, 8)}, []uint64{makeID(2, 9)}},
		{[]uint64{makeID(3, 8), makeID(4, 7)}, []uint64{makeID(2, 9), makeID(3, 8)}},
		{[]uint64{makeID(4, 7), makeID(5, 9)}, []uint64{makeID(3, 8), makeID(4, 7)}},
	} {
		// Each step is a new process, which knows only the disk.
		var history masterKeyHistory
		batch := &storage.Batch{}
		history.addToBatch(batch, device, step.added...)
		testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, device, batch))
		if actual := history.listFormerKeys(); !slices.Equal(actual, step.expected) {
			t.Errorf("added=%x former_keys=%x, expected %x", step.added, actual, step.expected)
		}
	}
}
