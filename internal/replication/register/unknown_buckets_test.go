package register_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

func TestSearchFindsTheHighestUnknownBucketOfADisk(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	node, batch := c.Node(6), &storage.Batch{}
	for index, buckets := range [][]catalog.BucketID{{1, 500, 700}, {1, 600, 900}, {800}} {
		for _, bucket := range buckets {
			record := &register.Record{Version: version.Version{Sequence: uint64(bucket)}, History: &register.History{}}
			register.AddInitialRecord(batch, ring.MakePartitionID(ring.Hot, index), catalog.MakeObjectKey(bucket, "key"), record)
		}
	}
	c.requireNoError(c.runTask(&node.Client, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))
	for _, testCase := range []struct{ lastDropped, expected catalog.BucketID }{{0, 900}, {899, 900}, {900, 0}} {
		m := catalogtest.Apply(c.Map(), catalog.Delta{LastDroppedBucket: uint64(testCase.lastDropped)})
		if actual, err := register.FindUnknownBucket(m, node.Store); actual != testCase.expected || err != nil {
			t.Errorf("bucket_id=%d error=%v, expected %+v", actual, err, testCase)
		}
	}
}
