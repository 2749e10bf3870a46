package register_test

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

// The statuses of the new primaries alone show none of the records.
func TestMoveToDisjointListCopiesUncheckpointedRecords(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	next := ring.List{6, 7, 8, 9, 10}
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, next)
	c.requireNoError(c.runTask(c.daemon, func() error {
		return c.daemon.Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), hotPartition))
	}))
	c.setPlacement(next, nil)
	c.requireValue(firstKey, 1)
}
