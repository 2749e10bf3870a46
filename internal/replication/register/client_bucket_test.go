package register_test

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
)

func (c *scriptedCluster) requireBucketRuledOut(expected bool) {
	c.t.Helper()
	c.requireNoError(c.runTask(c.gateway, func() error {
		partitions, err := c.gateway.Records.FindBucketPartitions(catalogtest.HotBucket, c.Map().Revision)
		if isRuledOut := !slices.Contains(partitions, hotPartition); isRuledOut != expected {
			c.t.Errorf("partition=%v has is_ruled_out=%t, expected %t", hotPartition, isRuledOut, expected)
		}
		return err
	}))
}

// Node 1 and the empty handoffs 4 and 5 are a quorum without a live record.
func TestUnchosenTombstoneRulesOutNoBucket(t *testing.T) {
	t.Parallel()
	for _, areHoldersPaused := range []bool{false, true} {
		c := newScriptedCluster(t, swapMachine{})
		c.writeValue(firstKey, 1)
		c.requireNoError(c.takeCheckpoint())
		c.crashDuringWrite(1, c.beginWrite(firstKey), 0)
		c.restrictBucket()
		c.requireValue(firstKey, 1)
		c.Restart(1)
		if areHoldersPaused {
			c.pauseNodes(2, 3)
		}
		c.requireActive()
		c.requireBucketRuledOut(false)
		c.resumeNodes(2, 3)
		c.requireValue(firstKey, 1)
	}
}

func TestChosenTombstonesRuleOutBucketBeforeCheckpoint(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	for _, value := range []uint64{1, 0} {
		c.writeValue(firstKey, value)
		c.writeValue(secondKey, value)
		c.requireBucketRuledOut(value == 0)
	}
}
