package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func TestUploadsKeepCommitOrderBeforeClusterVersion3(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	m := catalogtest.Apply(c.publisher.Latest(), catalog.Delta{})
	m.ClusterVersion = rpc.BaseClusterVersion
	c.publisher.Publish(m)
	c.world.RunFor(time.Second)
	c.runTask(func() error {
		c.writeSummary("key", object.Summary{
			Uploads: []object.UploadInfo{{UploadID: "bb", InitiatedAt: sim.StartTime}, {UploadID: "aa", InitiatedAt: sim.StartTime}},
		})
		var page UploadPage
		for _, expected := range []string{"bb", "aa"} {
			var err error
			page, err = c.client.ListUploads(Query{Bucket: testBucket, Marker: page.NextMarker, MaxKeys: 1}, page.NextUploadMarker)
			if err != nil || len(page.Uploads) != 1 || page.Uploads[0].UploadID != expected {
				t.Errorf("uploads=%v error=%v, expected upload_id=%s", page.Uploads, err, expected)
			}
		}
		return nil
	})
}
