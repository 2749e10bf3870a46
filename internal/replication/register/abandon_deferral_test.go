package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

func TestUnconfirmedAbandonmentOutlastsLongAbsenceOfOtherPrimaries(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.omitNodes(2, 3)
	write, retiredCount := c.beginWrite(firstKey), 0
	write.IsUnconfirmed = true
	c.Node(1).Server.RegisterAbandonment(c.Node(1).Mux, func(ring.PartitionID, blob.Name, blob.Class) { retiredCount++ })
	c.gateway.Process.Go(func() { c.gateway.Records.Abandon(write) })
	c.World.RunFor(11 * time.Minute)
	earlierCount := c.countRequests("register.abandon_write")
	c.World.RunFor(2 * time.Minute)
	if count := c.countRequests("register.abandon_write") - earlierCount; retiredCount > 0 || count > 4 {
		t.Fatalf("retired_count=%d request_count=%d, expected no retirement and rare attempts", retiredCount, count)
	}
	c.Restart(2)
	c.SetDown(2, false)
	c.World.RunFor(time.Minute)
	if retiredCount != 1 {
		t.Errorf("retired_count=%d after the return of a primary, expected 1", retiredCount)
	}
}
