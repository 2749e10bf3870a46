package daemon

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
)

// startTagWriters replaces the record of every object without a pause, until the gateway's process ends.
func (c *testCluster) startTagWriters() {
	for _, name := range slices.Repeat(slices.Sorted(maps.Keys(c.contents)), 2) {
		c.gateway.Process.Go(func() {
			for {
				tags := []object.Tag{{Key: "time", Value: fmt.Sprint(c.World.Now().UnixNano())}}
				if _, err := c.objects.PutTags(c.makeTarget(name), "", tags); err != nil {
					c.t.Errorf("tag key=%q: %v", name, err)
					return
				}
			}
		})
	}
}

func TestCheckpointFollowsRepairOfBusyKeys(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		const keyCount = 4
		c.killDaemons()
		c.putObjectsWithout(c.policy.CopyCount()-1, keyCount)
		c.World.RunFor(time.Minute)
		if c.hasHealth(repair.Complete) {
			t.Fatal("the last primary has received its copies")
		}
		c.restartDaemons()
		c.World.RunFor(eventDelay * 3 / 4)
		c.startTagWriters()
		c.waitUntil("checkpoint", func() bool { return c.Node(c.getNodeID(0)).Server.Statistics().CheckpointCount > 0 })
		c.killDaemons()
		c.requireHealth(repair.Complete)
	})
}
