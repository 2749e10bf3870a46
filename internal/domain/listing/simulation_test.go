package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// overwriteMachine stores each command, which is an entry, as the state of its key. A repeated delete changes nothing.
type overwriteMachine struct{}

func (overwriteMachine) Apply(input register.Input) (register.Outcome, error) {
	if input.Current.IsTombstone && table.Entry(input.Command).IsTombstone() {
		return register.Outcome{}, nil
	}
	return register.Outcome{Next: &register.State{Value: input.Command, IsTombstone: table.Entry(input.Command).IsTombstone()}}, nil
}

// registerCluster runs the index on the production register.
type registerCluster struct {
	*registertest.Cluster
	gateway *registertest.Client
	client  *Client
}

func newRegisterCluster(t *testing.T, seed uint64) registerCluster {
	cluster := registertest.NewCluster(registertest.Options{
		Seed: seed, Machine: overwriteMachine{}, Catalog: catalogtest.Options{NodeCount: testNodeCount, PartitionCount: testPartitionCount},
		NewFeed: func(node *registertest.Node) register.Feed {
			return newTestFeeder(node.Environment, node.Records, node.Records)
		},
		OnStart: func(node *registertest.Node) {
			NewServer(node.Environment, node.Server, node.Records, node.Mux, ServerOptions{SplitThreshold: 16}).summarize = summarizeTestState
		},
	})
	t.Cleanup(cluster.Close)
	gateway := cluster.NewClient(rpc.RoleGateway)
	return registerCluster{cluster, gateway, NewClient(gateway.Environment, gateway.Records, nil)}
}

func (c registerCluster) writeSummary(name string, summary object.Summary) error {
	write, err := c.gateway.Records.Begin(catalog.MakeObjectKey(testBucket, name), blob.Buffered)
	if err == nil {
		_, err = c.gateway.Records.Commit(write, register.Change{Command: encodeTestState(summary).Value, Authorizer: registertest.Authorizer{}})
	}
	return err
}

// checkAgainstRecords takes the listing first, because a read of the records can trigger the feed.
func (c registerCluster) checkAgainstRecords() error {
	listed, err := listSizes(c.client, MaxPageSize)
	if err != nil {
		return err
	}
	sizes := map[string]int64{}
	for index := range testPartitionCount {
		for lower, upper := catalog.MakeObjectRange(testBucket); lower != ""; {
			var records []register.Entry
			if records, lower, err = c.gateway.Records.Scan(ring.MakePartitionID(ring.Hot, index), lower, upper, 100,
				register.ReadOptions{}); err != nil {
				return err
			}
			for _, record := range records {
				if record.Record.IsLive() {
					sizes[record.Key.Name()] = table.Entry(record.Record.State.Value).Size()
				}
			}
		}
	}
	if err := compareSizes(listed, sizes); err != nil {
		return err
	}
	return checkIndex(c.client, sizes)
}

// injectFault runs the World during one fault, and heals it.
func (c registerCluster) injectFault() {
	id, duration := ring.NodeID(c.World.Random.IntN(testNodeCount)+1), c.World.DrawDuration(2*time.Second)
	switch c.World.Random.IntN(3) {
	case 0:
		c.Kill(id)
		defer c.Restart(id)
	case 1:
		c.Node(id).Process.Pause()
		defer c.Node(id).Process.Resume()
	default:
		for _, other := range c.Nodes {
			c.Network.SetLinkCut(rpc.NodePeer(id), rpc.NodePeer(other.ID), other.ID != id)
		}
		defer c.Network.Heal()
	}
	c.World.RunFor(duration)
}

func TestIndexConvergesOnRegisterUnderFaults(t *testing.T) {
	t.Parallel()
	testConvergenceOnRegister(t, false)
}

func TestMergesConvergeOnRegisterUnderFaults(t *testing.T) {
	t.Parallel()
	testConvergenceOnRegister(t, true)
}

// testConvergenceOnRegister writes random names or, if emptiesShards is set, a moving window between two stable ones.
func testConvergenceOnRegister(t *testing.T, emptiesShards bool) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		c, stable, isRunning := newRegisterCluster(t, seed), map[string]int64{}, true
		runTask(t, c.gateway.Process, func() (err error) {
			for index := 0; index < 40 && err == nil; index++ {
				stable[formatName(index)] = 1
				if err = c.writeSummary(formatName(index), makeObjectSummary(1)); err == nil {
					err = checkIndex(c.client, stable)
				}
			}
			return err
		})
		c.World.RunFor(2 * time.Second)
		c.Network.LossRate, c.Network.StallRate, c.Network.MaxStall = 0.003, 0.003, 3*time.Second
		// The records decide the outcome of a write that fails.
		step := 0
		startLoad(t, c.gateway.Process, c.client, stable, &isRunning, func(name string, summary object.Summary) {
			step++
			if emptiesShards {
				writeWindow(step, func(name string, summary object.Summary) { _ = c.writeSummary(formatName(20)+"/"+name, summary) })
			} else {
				_ = c.writeSummary(name, summary)
			}
		})
		daemon := c.NewClient(rpc.RoleDaemon)
		daemon.Process.Go(func() {
			for index := 0; isRunning; index++ {
				// A checkpoint fails during most faults. One that succeeds must not lose an unfed change.
				_ = daemon.TakeCheckpoint(ring.MakePartitionID(ring.Hot, index%testPartitionCount))
				daemon.Process.Sleep(50 * time.Millisecond)
			}
		})
		for range 10 {
			c.World.RunFor(c.World.DrawDuration(2 * time.Second))
			c.injectFault()
		}
		isRunning, c.Network.LossRate, c.Network.StallRate = false, 0, 0
		c.World.RunFor(time.Minute)
		runTask(t, c.gateway.Process, c.checkAgainstRecords)
		if shardCount := len(c.client.getShardMap(testBucket)); shardCount < 4 {
			t.Errorf("shard_count=%d, expected at least 4", shardCount)
		}
		if emptiesShards && c.Network.RequestCounts[&removeBoundaryMethod.Descriptor] == 0 {
			t.Error("no shard was merged")
		}
	})
}

func TestListingFailsOverFromPausedCoordinatorBeforeTimeout(t *testing.T) {
	t.Parallel()
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		c, expected := newRegisterCluster(t, seed), map[string]int64{"key": 1}
		runTask(t, c.gateway.Process, func() error { return c.writeSummary("key", makeObjectSummary(1)) })
		runTask(t, c.gateway.Process, func() error { return checkIndex(c.client, expected) })
		var route catalog.Route
		runTask(t, c.gateway.Process, func() error {
			partition, err := c.client.locateShard(shardKey{testBucket, rootShard})
			if err == nil {
				route, err = c.gateway.Records.FindCoordinator(partition, c.client.makeDeadline(callTimeout))
			}
			return err
		})
		c.Node(c.client.Maps.Current().FindDevice(route.Device).Node).Process.Pause()
		pausedAt := c.World.Now()
		runTask(t, c.gateway.Process, func() error { return checkIndex(c.client, expected) })
		// The next coordinator must wait maxClientDelay for the handover of the paused one.
		elapsed := c.World.Now().Sub(pausedAt)
		if remainder := elapsed - maxClientDelay; remainder < 0 || remainder >= attemptTimeout {
			t.Errorf("simulated elapsed=%v besides the handover, expected less than attempt_timeout=%v", remainder, attemptTimeout)
		}
	})
}

func TestRepeatedDeleteWaitsForFeedOfFirst(t *testing.T) {
	t.Parallel()
	c := newRegisterCluster(t, 1)
	runTask(t, c.gateway.Process, func() error {
		if err := c.writeSummary("key", makeObjectSummary(1)); err != nil {
			return err
		}
		c.Network.Intercept = delayFeedRequests
		c.gateway.Process.Go(func() {
			if err := c.writeSummary("key", object.Summary{}); err != nil {
				t.Errorf("first delete: %v", err)
			}
		})
		c.gateway.Process.Sleep(feedTimeout / 4)
		if err := c.writeSummary("key", object.Summary{}); err != nil {
			return err
		}
		return checkIndex(c.client, nil)
	})
}
