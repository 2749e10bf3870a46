package register_test

import (
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage/memstore"
)

// Below rpc.GateTrustedQuorum, voters that may be images recover a partition without an absent one.

func TestUncleanQuorumReplacesAnObsoleteProposalByItsPredecessor(t *testing.T) {
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		c.useClusterVersion3()
		c.restartAfterCrash(1, 2, 4, 5)
		c.requireValue(firstKey, 2)
	})
}

func TestUncleanQuorumDropsNoWriteWithAnUnreadableInlineBlob(t *testing.T) {
	c := newReinstatingCluster(t, swapMachine{})
	c.hideInlineBlob()
	c.requireActive()
	c.resumeNodes(3)
	c.requireCheckpointedValue(2)
}

func TestUncleanQuorumLosesOnlyTheUndecidedKey(t *testing.T) {
	runWithSkippedKey(t, func(c *scriptedCluster) {
		c.useClusterVersion3()
		for _, crashed := range [][]ring.NodeID{{4}, {5}, {1, 2, 4, 5}} {
			c.restartAfterCrash(crashed...)
			c.requireOnlyFirstKeyUnavailable()
		}
		c.restartAfterCrash(3)
		c.requireCheckpointedValue(2)
	})
}
