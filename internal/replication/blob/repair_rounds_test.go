package blob

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
)

func TestRepairMovesConsecutiveExtentsTogether(t *testing.T) {
	const extentCount = 5
	c := newTestCluster(t, 1, ring.Cold, 14)
	upload, _ := c.uploadBlob((extentCount-1)*getMaxExtentSize(ring.Cold) + 1)
	var batch storage.Batch
	for extent := range uint32(extentCount) {
		batch.DeleteBlob(Address{c.placement.Partition, c.owner, CopyID{upload.Ref.ID, extent, 1}}.StorageKey())
	}
	c.commitBatch(1, &batch)
	statuses := []*Status{c.surveyBlob(upload.Ref)}
	counts := c.countRequests()
	c.requireRepair(statuses)
	if counts[readCopiesMethod.Name] != 2*ring.DataFragmentCount || counts[putCopiesMethod.Name] != 2 {
		t.Errorf("request_counts=%v, expected two rounds", counts)
	}
	c.requireComplete(statuses)
}

func TestRepairWaitsForBusySource(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		const busyTime = 20 * time.Second
		statuses, counts := c.surveyDamagedBlobs(3), c.countRequests()
		readCount, startedAt := &c.devices[c.placement.Current[0]].copyReadCounts[storage.PriorityRepair], c.gateway.Now()
		readCount.Add(maxReadCopiesCount)
		c.gateway.Go(func() {
			c.gateway.Sleep(busyTime)
			readCount.Add(-maxReadCopiesCount)
		})
		c.requireRepair(statuses)
		if elapsed := c.gateway.Now().Sub(startedAt); elapsed < busyTime || counts[readMethod.Name] != 0 {
			t.Errorf("elapsed=%v request_counts=%v, expected a wait of %v and no single read", elapsed, counts, busyTime)
		}
		c.requireComplete(statuses)
	})
}

func TestBusySourceRefusesSingleReadsOfRepairOnly(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	status := c.surveyDamagedBlobs(1)[0]
	for _, device := range c.placement.Current {
		c.devices[device].copyReadCounts[storage.PriorityRepair].Add(2 * maxReadCopiesCount)
	}
	for priority := range storage.PriorityRepair + 1 {
		err := c.runTask(func() error {
			return c.client.fetchCopies(status, 0, 1, &stripe{}, priority, c.client.makeExtentDeadline())
		})
		if (err != nil) != (priority == storage.PriorityRepair) {
			t.Errorf("priority=%d: error=%v", priority, err)
		}
	}
}
