package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

func TestShardWithLongNamesSplitsBySize(t *testing.T) {
	const nameLength = 1000
	c := newTestCluster(t, 1, 0)
	c.writeConcurrently((splitByteThreshold+2*maxLogBytes)/nameLength, func(int) {
		c.writeSummary(fmt.Sprintf("%-*x", nameLength, c.gateway.Uint64()), makeObjectSummary(1))
	})
	c.world.RunFor(5 * time.Second)
	if c.readHeader(rootShard).Next.Name == endOfNames {
		t.Errorf("the root shard has not split at entry_count=%d", len(c.sizes))
	}
	c.checkIndex()
}

func TestOverloadedShardAcknowledgesNoWrite(t *testing.T) {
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
