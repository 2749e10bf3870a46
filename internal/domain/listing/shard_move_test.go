package listing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// TestMoveOfCoordinatorHidesNoWrite uses the production register, because the model has no placement epochs.
func TestMoveOfCoordinatorHidesNoWrite(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := registertest.NewCluster(registertest.Options{
			Seed: seed, Machine: &object.Machine{}, Catalog: catalogtest.Options{SpareNodeCount: 1, PartitionCount: 8},
			NewFeed: func(node *registertest.Node) register.Feed {
				return NewFeeder(node.Environment, node.Records, node.Records)
			},
			OnStart: func(node *registertest.Node) {
				NewServer(node.Environment, node.Server, node.Records, node.Mux, ServerOptions{})
			},
		})
		defer c.Close()
		gateway, daemon := c.NewClient(rpc.RoleGateway), c.NewClient(rpc.RoleDaemon)
		objects := object.NewService(gateway.Environment, gateway.Records, gateway.Blobs)
		client, sizes := NewClient(daemon.Environment, daemon.Records, objects), map[string]int64{}
		spare := ring.DeviceID(len(c.Nodes))
		partition := testutil.MustSucceed(client.locateShard(shardKey{bucket: testBucket, id: rootShard}))
		for index := range 6 {
			departing := catalogtest.GetPlacement(c.Map(), partition).Current[0]
			c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), partition, 0, spare))
			c.World.RunFor(2 * c.Publisher.MaxDelay)
			runTask(t, c.Node(1).Process, func() error {
				return c.Node(1).Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), partition))
			})
			runTask(t, gateway.Process, func() error {
				target := object.Target{Bucket: testBucket, Name: formatName(index), Authorizer: registertest.Authorizer{}}
				_, err := objects.Put(object.PutInput{Target: target, Payload: object.Payload{Reader: strings.NewReader("a"), Size: 1}})
				return err
			})
			sizes[formatName(index)], spare = 1, departing
			c.Publisher.Publish(catalogtest.CommitMove(c.Map(), partition))
			c.World.RunFor(c.Publisher.MaxDelay)
			runTask(t, daemon.Process, func() error {
				if err := checkIndex(client, sizes); err != nil {
					return fmt.Errorf("after move %d: %w", index, err)
				}
				return nil
			})
		}
	})
}

// replaceRootCoordinator moves the first position of the root shard's partition to device, and returns the device that has left it.
func (c *objectCluster) replaceRootCoordinator(device ring.DeviceID, beforeCommit func()) ring.DeviceID {
	former := catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0]
	c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.rootPartition, 0, device))
	c.World.RunFor(time.Second)
	runTask(c.t, c.Node(1).Process, func() error {
		return c.Node(1).Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), c.rootPartition))
	})
	beforeCommit()
	c.Publisher.Publish(catalogtest.CommitMove(c.Map(), c.rootPartition))
	c.World.RunFor(c.Publisher.MaxDelay)
	return former
}

func (c *objectCluster) electRootCoordinator() {
	runTask(c.t, c.daemon.Process, func() error {
		_, err := c.daemon.Records.FindCoordinator(c.rootPartition, c.client.makeDeadline(callTimeout))
		return err
	})
}

func TestHandoverReachesFormerPrimaryUnderSecondBallot(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		spare := ring.DeviceID(len(c.Nodes))
		c.replaceRootCoordinator(spare, c.putUncommitted)
		c.electRootCoordinator()
		c.resignDevice(spare)
		c.checkIndex()
	})
}

func TestHandoverReachesFormerPrimaryLongAfterMove(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.World.RunFor(3 * time.Minute)
		c.checkIndex()
	})
}

func TestHandoverReachesFormerPrimaryAfterTwoMoves(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectClusterWithCatalog(t, seed, catalogtest.Options{SpareNodeCount: 2, PartitionCount: testPartitionCount})
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)-1), func() {})
		c.checkIndex()
	})
}

func TestHandoverForgetsFormerPrimaryThatIsDown(t *testing.T) {
	c := newObjectCluster(t, 1)
	former := ring.NodeID(c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), func() {}))
	// The first election after the move renews the retention of its former coordinator.
	c.electRootCoordinator()
	c.Kill(former)
	c.SetDown(former, true)
	c.World.RunFor(3 * time.Minute)
	for _, node := range c.Nodes {
		node.Source.IsDisconnected = true
	}
	start := c.World.Now()
	c.checkIndex()
	if elapsed := c.World.Now().Sub(start); elapsed >= maxClientDelay {
		t.Errorf("simulated elapsed=%v, expected no wait for node=%d", elapsed, former)
	}
}

func TestHandoverMissesFormerPrimaryAfterRollingRestart(t *testing.T) {
	c := newObjectCluster(t, 1)
	c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
	// Unlike silence, overload does not count as a failure.
	isOverloaded := true
	isRefused := func(_ rpc.Peer, method *rpc.Descriptor) bool { return isOverloaded && method == &feedMethod.Descriptor }
	refuseFeedRequests := func() {
		for _, feeder := range c.feeders {
			feeder.Transport = overloadedTransport{feeder.Transport, isRefused}
		}
	}
	c.Network.Intercept = nil
	refuseFeedRequests()
	for _, device := range catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries() {
		node := c.Node(ring.NodeID(device))
		node.Process.Run(time.Minute, c.servers[node].Drain)
		c.resignDevice(device)
		c.Kill(node.ID)
		c.Restart(node.ID)
		refuseFeedRequests()
		c.World.RunFor(10 * time.Second)
	}
	var sizes map[string]int64
	runTask(t, c.daemon.Process, func() (err error) {
		sizes, err = listSizes(c.client, MaxPageSize)
		return err
	})
	isOverloaded = false
	c.World.RunFor(time.Minute)
	c.checkIndex()
	testutil.ExpectFailure(t, "a page omits a write that only a former primary holds, after all current ones have restarted",
		len(sizes) == 1 && sizes["committed"] == 1)
}
