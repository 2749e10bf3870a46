package listing

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/replication/version"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// TestMoveOfCoordinatorHidesNoWrite uses the production register, because the model has no placement epochs.
func TestMoveOfCoordinatorHidesNoWrite(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		servers := map[ring.NodeID]*Server{}
		c := registertest.NewCluster(registertest.Options{
			Seed: seed, Machine: &object.Machine{}, Catalog: catalogtest.Options{SpareNodeCount: 1, PartitionCount: 8},
			NewFeed: func(node *registertest.Node) register.Feed {
				return NewFeeder(node.Environment, node.Records, node.Records)
			},
			OnStart: func(node *registertest.Node) {
				servers[node.ID] = NewServer(node.Environment, node.Server, node.Records, node.Mux, ServerOptions{})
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
				placement := catalogtest.GetPlacement(c.Map(), partition)
				return cmp.Or(c.Node(1).Records.SynchronizeMove(placement), servers[1].FlushDepartingPrimaries(placement))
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

func (c *objectCluster) getRootPlacement() ring.Placement {
	return catalogtest.GetPlacement(c.Map(), c.rootPartition)
}

// startRootMove starts to move the first position of the root shard's partition to device, and synchronizes the records.
func (c *objectCluster) startRootMove(device ring.DeviceID) {
	c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.rootPartition, 0, device))
	c.World.RunFor(time.Second)
	node := c.findStayingNode()
	runTask(c.t, node.Process, func() error { return node.Records.SynchronizeMove(c.getRootPlacement()) })
}

func (c *objectCluster) findStayingNode() *registertest.Node {
	return c.Node(ring.NodeID(c.getRootPlacement().Current[1]))
}

func (c *objectCluster) flushRootPrimaries() (err error) {
	node := c.findStayingNode()
	runTask(c.t, node.Process, func() error {
		err = c.servers[node].FlushDepartingPrimaries(c.getRootPlacement())
		return nil
	})
	return err
}

func (c *objectCluster) finishRootMove(beforeCommit func()) {
	c.t.Helper()
	if err := c.flushRootPrimaries(); err != nil {
		c.t.Fatal(err)
	}
	beforeCommit()
	c.Publisher.Publish(catalogtest.CommitMove(c.Map(), c.rootPartition))
	c.World.RunFor(c.Publisher.MaxDelay)
}

// replaceRootCoordinator moves the first position of the root shard's partition to device.
func (c *objectCluster) replaceRootCoordinator(device ring.DeviceID, beforeCommit func()) {
	c.startRootMove(device)
	c.finishRootMove(beforeCommit)
}

// checkIndexAfterRollingRestart restarts each primary of the root shard while no Feeder can send its updates again.
func (c *objectCluster) checkIndexAfterRollingRestart() {
	c.t.Helper()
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
	for _, device := range c.getRootPlacement().Primaries() {
		node := c.Node(ring.NodeID(device))
		node.Process.Run(time.Minute, c.servers[node].Drain)
		c.resignDevice(device)
		c.Kill(node.ID)
		c.Restart(node.ID)
		refuseFeedRequests()
		c.World.RunFor(10 * time.Second)
	}
	c.checkIndex()
	isOverloaded = false
	c.World.RunFor(time.Minute)
	c.checkIndex()
}

func TestDepartingPrimaryAcknowledgesOnlyDurableUpdates(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.checkIndexAfterRollingRestart()
	})
}

func TestMoveFlushesDepartingPrimary(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putUncommitted()
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), func() {})
		c.checkIndexAfterRollingRestart()
	})
}

func TestMoveWaitsForOverloadedFlush(t *testing.T) {
	t.Parallel()
	for _, refused := range []*rpc.Descriptor{&flushMethod.Descriptor, &commitMethod.Descriptor, &handoverMethod.Descriptor} {
		t.Run(refused.Name, func(t *testing.T) {
			c, isOverloaded := newObjectCluster(t, 1), true
			c.putUncommitted()
			c.startRootMove(ring.DeviceID(len(c.Nodes)))
			c.resignDevice(c.getRootPlacement().Current[0])
			c.refuseRequests(func(_ rpc.Peer, method *rpc.Descriptor) bool {
				return isOverloaded && (method == refused || method == &transferMethod.Descriptor)
			})
			for range 3 {
				if err := c.flushRootPrimaries(); rpc.GetCode(err) != rpc.CodeOverloaded {
					t.Fatalf("error=%v, expected code=%v", err, rpc.CodeOverloaded)
				}
				c.World.RunFor(handoverRetention)
			}
			isOverloaded = false
			c.finishRootMove(func() {})
			c.checkIndexAfterRollingRestart()
		})
	}
}

func TestFlushNeedsCurrentMap(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	request := &shardRequest{shardAddress{Route: catalog.Route{Partition: c.rootPartition, Epoch: c.Map().Epoch + 1}}}
	if _, err := c.servers[c.Node(1)].handleFlush(rpc.Peer{}, request); rpc.GetCode(err) != rpc.CodeOverloaded {
		t.Errorf("error=%v, expected code=%v", err, rpc.CodeOverloaded)
	}
}

func TestMoveSkipsFailedPrimary(t *testing.T) {
	t.Parallel()
	for _, isMarkedDown := range []bool{false, true} {
		c := newObjectCluster(t, 1)
		c.putUncommitted()
		departing := ring.NodeID(c.getRootPlacement().Current[0])
		c.Kill(departing)
		c.SetDown(departing, isMarkedDown)
		c.startRootMove(ring.DeviceID(len(c.Nodes)))
		start := c.World.Now()
		c.finishRootMove(func() {})
		if elapsed := c.World.Now().Sub(start); (elapsed < maxClientDelay) != isMarkedDown {
			t.Errorf("the flush took simulated elapsed=%v with is_marked_down=%t", elapsed, isMarkedDown)
		}
		c.Network.Intercept = nil
		c.World.RunFor(time.Minute)
		c.checkIndex()
	}
}

func TestDepartingPrimaryCommitsWithoutDelay(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.startRootMove(ring.DeviceID(len(c.Nodes)))
	c.putObject("key")
	start := c.World.Now()
	c.putObject("key")
	if elapsed := c.World.Now().Sub(start); elapsed >= commitDelay {
		t.Errorf("the write took simulated elapsed=%v, expected less than commit_delay=%v", elapsed, commitDelay)
	}
}

func TestStayingPrimaryAcknowledgesFromMemory(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.rootPartition, 2, ring.DeviceID(len(c.Nodes))))
	c.World.RunFor(time.Second)
	c.putUncommitted()
	if !c.findRootSession(c.getRootPlacement().Current[0]).needsFlush() {
		t.Error("the write has waited for a commit of the index")
	}
}

func (c *objectCluster) findRootSession(device ring.DeviceID) *shard {
	return c.servers[c.Node(ring.NodeID(device))].findSession(shardKey{testBucket, rootShard})
}

func TestHandoverToJoiningPrimaryAllowsNoEviction(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	joining, session := ring.DeviceID(len(c.Nodes)), c.findRootSession(c.getRootPlacement().Current[0])
	c.startRootMove(joining)
	placement := c.getRootPlacement()
	lastPage := &handoverRequest{
		Address: shardAddress{c.Map().MakeRoute(placement, placement.Current[0]), testBucket, rootShard},
		Ballot:  version.Ballot{Epoch: placement.Epoch, Counter: 9, Device: joining}, Offset: maxUncommittedCount,
	}
	testutil.MustSucceed(session.server.handleHandover(rpc.NodePeer(ring.NodeID(joining)), lastPage))
	c.Publisher.Publish(catalogtest.AbortMove(c.Map(), c.rootPartition))
	c.World.RunFor(2 * handoverRetention)
	exceedSessionMemory(session)()
	c.checkIndex()
}

// The hint of a split's source has already answered its client, so the target cannot refuse it.
func TestDepartingSplitTargetCommitsHintedRecords(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.Network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		request, isFeed := message.(*feedRequest)
		return 0, isFeed && !request.IsSplitCopy
	}
	c.putObject("hinted")
	c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), func() {
		hints := []update{{Name: "hinted", Proposed: version.Version{Sequence: 1}}}
		runTask(t, c.daemon.Process, func() error {
			_, err := callShard(c.client.caller, feedMethod, shardKey{testBucket, rootShard}, c.client.makeDeadline(freezeTimeout),
				func(_ *catalog.Map, address shardAddress) (*feedRequest, error) {
					return &feedRequest{Address: address, Updates: hints, IsSplitCopy: true}, nil
				})
			return err
		})
	})
	c.checkIndex()
}

func (c *objectCluster) electRootCoordinator() {
	runTask(c.t, c.daemon.Process, func() error {
		_, err := c.daemon.Records.FindCoordinator(c.rootPartition, c.client.makeDeadline(callTimeout))
		return err
	})
}
