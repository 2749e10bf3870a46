package register_test

import (
	"testing"

	"ringstore/internal/cluster/ring"
)

// The values differ in whether the store of the simulation has them cached, which must not affect a read.
const omittedValueCount = 12

func TestReadOfCheckpointedRecordTakesOneRound(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	for value := uint64(1); value <= omittedValueCount; value++ {
		c.writeValue(firstKey, value)
		c.requireNoError(c.takeCheckpoint())
		c.writeValue(secondKey, value)
		for id := ring.NodeID(1); id <= 5; id++ {
			if calls := c.readAtNode(id, value); len(calls) != 2 {
				t.Errorf("node=%d value=%d: remote_calls=%v, expected 2", id, value, calls)
			}
		}
	}
}
