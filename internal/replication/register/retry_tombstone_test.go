package register_test

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// A tombstone without a time would be reclaimed at once, which fences the uploads to all absent keys of its partition.
func TestTombstoneOfRepeatedFailedWriteHasItsTime(t *testing.T) {
	c, updateCount := newScriptedCluster(t, swapMachine{}), 0
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.update" {
			return 0, false
		}
		updateCount++
		return 0, updateCount == 1
	}
	// The key is absent in the first round, and has an old tombstone in the second.
	for range 2 {
		c.World.RunFor(time.Second)
		updateCount = 0
		startedAt := c.World.Now().UnixMilli()
		c.requireNoError(c.runOperation(failingCondition))
		var read register.ReadResult
		c.requireNoError(c.runTask(c.gateway, func() (err error) {
			read, err = c.gateway.Records.Read(firstKey, register.ReadOptions{})
			return err
		}))
		if read.Record == nil || read.Record.WrittenAt < startedAt {
			t.Errorf("record=%+v, expected a tombstone with WrittenAt of at least %d", read.Record, startedAt)
		}
	}
}
