package daemon

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/testutil"
)

func TestObjectWithoutAnIntactCopyIsRebuiltFromBlocks(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		contents := bytes.Repeat([]byte("contents"), 256<<10)
		c.contents["key"] = contents
		c.requireSuccess(func() error {
			_, err := c.objects.Put(object.PutInput{Target: c.makeTarget("key"), Payload: makePayload(contents)})
			return err
		})
		c.waitForCheckpoint()
		c.killDaemons()
		inspected := testutil.MustSucceed(c.inspectObjects())[0]
		for position := range c.policy.CopyCount() {
			id := blob.CopyID{Blob: inspected.Blobs[0].Ref.ID, Fragment: blob.GetPositionFragment(c.policy, position)}
			node := c.Node(c.getNodeID(position))
			node.Disk.Blobs.OnCorruptCopy = func(blob.Address, error) {}
			// Each offset is in another block of 64 KiB.
			if !node.Store.CorruptBlob(blob.Address{Partition: c.partition, Owner: inspected.Key, CopyID: id}.StorageKey(), position%4*70_000) {
				t.Fatalf("position=%d has no copy", position)
			}
		}
		c.requireHealth(repair.Degraded)
		c.restartDaemons()
		c.waitForHealth(repair.Complete)
		c.waitForStatistics(controlapi.Statistics{})
	})
}
