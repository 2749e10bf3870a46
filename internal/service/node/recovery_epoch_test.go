package node

import (
	"encoding/binary"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

func TestDiskStartsOnlyUnderACatalogThatHasItsLatestRecovery(t *testing.T) {
	encodeEpoch := func(epoch uint64) []byte { return binary.BigEndian.AppendUint64(nil, epoch) }
	for name, testCase := range map[string]struct {
		disk             foundDisk
		acceptedRevision int64
		isRefused        bool
	}{
		"no recovery":              {},
		"in the backup":            {disk: foundDisk{recoveryEpoch: encodeEpoch(10)}},
		"this restore":             {disk: foundDisk{recoveryEpoch: encodeEpoch(100), restoreEpoch: encodeEpoch(50)}},
		"skipped":                  {disk: foundDisk{recoveryEpoch: encodeEpoch(11)}, isRefused: true},
		"after a wrong clock":      {disk: foundDisk{recoveryEpoch: encodeEpoch(101)}, isRefused: true},
		"of the previous release":  {disk: foundDisk{restoreEpoch: encodeEpoch(50)}, isRefused: true},
		"accepted":                 {disk: foundDisk{recoveryEpoch: encodeEpoch(11)}, acceptedRevision: 1000},
		"accepted in advance":      {disk: foundDisk{recoveryEpoch: encodeEpoch(11)}, acceptedRevision: 5000, isRefused: true},
		"accepted for another one": {disk: foundDisk{recoveryEpoch: encodeEpoch(11)}, acceptedRevision: 50, isRefused: true},
	} {
		m := &catalog.Map{Epoch: 100, SkippedEpochs: []catalog.EpochRange{{After: 10, Before: 100}}}
		m.ClusterVersion, m.Revision, m.Lineage = rpc.ClusterVersion6, 1001, catalog.Lineage{ID: 1, Revision: 1000}
		m.Settings.AcceptedRestoreRevision = testCase.acceptedRevision
		if err := checkRecoveryEpoch(m, testCase.disk); (err != nil) != testCase.isRefused {
			t.Errorf("%s: error=%v, expected is_refused=%t", name, err, testCase.isRefused)
		}
	}
}

func TestDiskStoresTheEpochOfARebuild(t *testing.T) {
	m := &catalog.Map{ClusterVersion: rpc.ClusterVersion6, RebuildOrders: []*catalog.RebuildOrder{{Epoch: 7}, {Epoch: 5}}}
	if epoch := findRecoveryEpoch(m); epoch != ring.Epoch(7) || len(addRecoveryEpoch(&storage.Batch{}, m).Operations) != 1 {
		t.Errorf("recovery_epoch=%d, expected one write of 7", epoch)
	}
}
