package register_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) publishBarrierRevision(revision catalog.Revision) {
	m := *c.Map()
	m.Revision, m.BarrierRevision = m.Revision+1, revision
	c.Publisher.Publish(&m)
	c.World.RunFor(2 * c.Publisher.MaxDelay)
}

// An earlier release has left a proposal on node 1, and has returned from a restricting change without settling it.
func TestNoClientIsServedBeforeTheFirstBarrier(t *testing.T) {
	t.Parallel()
	for _, absent := range [][]ring.NodeID{nil, {1}, {1, 4}, {2, 3}} {
		t.Run(fmt.Sprint("absent_nodes=", absent), func(t *testing.T) {
			c, all := newClusterWithoutChanges(t), []ring.NodeID{1, 2, 3, 4, 5}
			c.startUnsentWrite()
			c.omitNodes(all...)
			c.dropRequests("")
			c.publishRestriction()
			c.publishBarrierRevision(0)
			c.restartNodes(all...)
			c.requireActive()
			c.omitNodes(absent...)
			for _, request := range []operation{{}, {isWrite: true, value: 3}} {
				err := c.runTask(c.gateway, func() error { _, err := executeOperation(c.gateway, firstKey, request); return err })
				if err == nil || rpc.HasUnknownOutcome(err) && request.isWrite {
					t.Fatalf("operation=%+v: error=%v, expected a refusal", request, err)
				}
			}

			if !c.RunBarrier(0, time.Minute) {
				t.Fatal("the first barrier has not passed")
			}
			c.publishBarrierRevision(c.Map().Revision)
			expected := c.readValue(firstKey)
			if expected != 1 && expected != 2 {
				t.Fatalf("value=%d, expected 1 or 2", expected)
			}
			// The quorum that is left has every node that the barrier has lacked.
			c.omitNodes(slices.DeleteFunc(all, func(id ring.NodeID) bool { return slices.Contains(absent, id) })[:2]...)
			c.restartNodes(absent...)
			c.requireActive()
			c.requireValue(firstKey, expected)
		})
	}
}
