package register_test

import (
	"testing"

	"ringstore/internal/testing/testutil"
)

// A device that holds only tombstones has nothing else to delete. The removal of a tombstone is a write too.
func TestPrimaryWithExhaustedReserveReclaimsTombstones(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.deleteOnFullPrimary(0)
	c.requireNoError(c.takeCheckpoint())
	plan, err := c.Node(3).Server.PlanRecordRemoval(3, hotPartition)
	if err != nil || plan == nil || len(plan.Keys()) != deletedKeyCount {
		t.Fatalf("plan=%+v error=%v, expected %d tombstones", plan, err, deletedKeyCount)
	}
	c.Node(3).Store.ExhaustReserve()
	testutil.ExpectFailure(t, "tombstones that have filled a device and its reserve stay", isFullDeviceError(c.executeRemoval(plan)))
}
