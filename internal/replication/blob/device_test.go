package blob

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
)

func TestSurveyWaitsForQueuedRemoval(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, _ := c.uploadBlob(100)
	device := c.devices[c.placement.Current[0]]
	const commitLatency = 100 * time.Millisecond
	device.Store = memstore.Open(c.getProcess(0), c.stores[device.ID].Snapshot(),
		memstore.Options{MinCommitLatency: commitLatency, MaxCommitLatency: commitLatency})
	c.requireSuccess(func() error {
		return device.CommitRemoval(func(batch *storage.Batch) error {
			batch.DeleteBlob(c.makeStorageKey(upload.Ref, 0))
			return nil
		}, func(error) {})
	})
	if c.surveyBlob(upload.Ref).IsComplete() {
		t.Error("the survey confirmed a copy whose removal was queued")
	}
}
