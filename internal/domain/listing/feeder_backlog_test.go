package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

// isWriteRefused is the admission check of a coordinator.
func (c *testCluster) isWriteRefused(name string) bool {
	key := catalog.MakeObjectKey(testBucket, name)
	_, _, node := c.locateKey(key)
	return node.feeder.IsBacklogged() || node.feeder.IsShardOverloaded(key)
}

// writeBacklog attempts keyCount writes of random names of 1,000 bytes while the root shard is silent.
func (c *testCluster) writeBacklog(keyCount int) {
	c.network.Intercept = dropFeedRequests
	c.writeConcurrently(keyCount, func(int) {
		c.gateway.Sleep(time.Millisecond)
		if name := fmt.Sprintf("%-1000x", c.gateway.Uint64()); !c.isWriteRefused(name) {
			c.writeSummary(name, makeObjectSummary(1))
		}
	})
	c.network.Intercept = nil
}

func TestLargeBacklogConvergesWithinOneMinute(t *testing.T) {
	t.Parallel()
	for _, restartedCount := range []int{0, testNodeCount} {
		t.Run(fmt.Sprintf("restarted_count=%d", restartedCount), func(t *testing.T) {
			c := newTestCluster(t, 1, 0)
			c.writeSequence(50)
			c.writeBacklog(100_000)
			if len(c.sizes) < 25_000 {
				t.Errorf("written_count=%d, expected at least 25000", len(c.sizes))
			}
			for index := range restartedCount {
				c.restartNode(ring.DeviceID(index + 1))
			}
			c.writeDelay = 500 * time.Millisecond
			c.world.RunFor(time.Minute)
			c.checkIndex()
			for _, node := range c.nodes[1:] {
				for _, s := range node.feeder.streams {
					if s.backlogBytes != 0 {
						t.Errorf("%v has backlog_bytes=%d, expected 0", s.key, s.backlogBytes)
					}
				}
			}
			if c.isWriteRefused("0") {
				t.Error("writes are refused after the shard has recovered")
			}
		})
	}
}

// Removals by daemons bypass the admission check, so all of them enter the backlog.
func TestBacklogOfRemovalsConvergesWithinOneMinute(t *testing.T) {
	t.Parallel()
	c, names := newTestCluster(t, 1, 0), make([]string, 100_000)
	c.writeConcurrently(len(names), func(index int) {
		names[index] = fmt.Sprintf("%-1000x", c.gateway.Uint64())
		c.writeSummary(names[index], makeObjectSummary(1))
	})
	c.world.RunFor(time.Minute)
	c.network.Intercept = dropFeedRequests
	c.writeConcurrently(len(names), func(index int) { c.writeSummary(names[index], object.Summary{}) })
	c.network.Intercept = nil
	c.writeDelay = 500 * time.Millisecond
	c.world.RunFor(time.Minute)
	c.checkIndex()
}

func TestOverloadedShardAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putObject("key")
	setOverloaded := func(isOverloaded bool) {
		for _, device := range catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries() {
			c.servers[c.Node(ring.NodeID(device))].isDraining.Store(isOverloaded)
		}
	}
	countBallots := func() (ballotCount uint64) {
		for _, node := range c.Nodes {
			ballotCount += node.Server.Statistics().BallotCount
		}
		return ballotCount
	}
	previousBallotCount := countBallots()
	setOverloaded(true)
	runTask(t, c.gateway.Process, func() error {
		for _, expected := range []object.Code{object.CodeServiceUnavailable, object.CodeSlowDown} {
			if _, err := c.objects.Put(object.PutInput{Target: makeTarget("key"), Payload: makePayload()}); object.GetCode(err) != expected {
				t.Errorf("error=%v, expected code=%v", err, expected)
			}
			c.gateway.Process.Sleep(time.Minute)
		}
		return nil
	})
	if ballotCount := countBallots(); ballotCount != previousBallotCount {
		t.Errorf("ballot_count=%d, expected %d: an election restarts the sessions of overloaded shards", ballotCount, previousBallotCount)
	}
	setOverloaded(false)
	c.World.RunFor(maxClientDelay)
	c.putObject("key")
	c.checkIndex()
}
