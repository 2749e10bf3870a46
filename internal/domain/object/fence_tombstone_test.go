package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/testutil"
)

// A new version with an old time would be reclaimed at once, which fences the uploads to all absent keys of its partition.
func TestRaisedFenceRenewsTombstone(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		f.deleteVersion("")
		write := testutil.MustSucceed(f.nodeRecords.Begin(f.key, blob.Streamed))
		f.runtime.Sleep(time.Minute)
		raisedAt := f.node.maps.ReferenceTime().UnixMilli()
		f.runtime.Sleep(time.Second)
		testutil.MustSucceed(f.nodeRecords.RaiseFence(f.key, write.Origin))
		if record := f.readRecord(); record.IsLive() || record.WrittenAt < raisedAt {
			t.Errorf("record=%+v, expected a tombstone with WrittenAt of at least %d", record, raisedAt)
		}
	})
}
