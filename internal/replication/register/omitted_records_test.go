package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// The values differ in whether the store of the simulation has them cached.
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

func TestReadProbesAgainIfTheSourceDoesNotAnswer(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	for value := uint64(1); value <= omittedValueCount; value++ {
		c.Network.Intercept = nil
		c.writeValue(firstKey, value)
		c.requireNoError(c.takeCheckpoint())
		var source rpc.Peer
		c.Network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
			if register.IsProbeWithoutOmission(message) && source == (rpc.Peer{}) {
				source = to
			}
			return 0, to == source && register.IsProbeWithoutOmission(message)
		}
		c.requireValue(firstKey, value)
	}
}
