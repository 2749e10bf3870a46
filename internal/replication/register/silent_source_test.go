package register_test

import (
	"testing"

	"ringstore/internal/cluster/ring"
)

func TestReadOfCheckpointedRecordSurvivesAnySilentVoter(t *testing.T) {
	for silent := ring.NodeID(1); silent <= 5; silent++ {
		c := newScriptedCluster(t, swapMachine{})
		for value := uint64(1); value <= omittedValueCount; value++ {
			c.Network.Intercept = nil
			c.writeValue(firstKey, value)
			c.requireNoError(c.takeCheckpoint())
			c.dropRequests("register.probe", silent)
			c.requireValue(firstKey, value)
		}
	}
}
