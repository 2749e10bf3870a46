package register_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/transport/rpc"
)

var (
	hotPartition = ring.MakePartitionID(ring.Hot, 0)
	firstKey     = catalog.MakeObjectKey(catalogtest.HotBucket, "first")
	secondKey    = catalog.MakeObjectKey(catalogtest.HotBucket, "second")
)

// scriptedCluster runs a fixed schedule on one hot partition. Nodes 1 to 3 are its primaries, 4 and 5
// its handoffs, and 6 to 10 are on no list.
type scriptedCluster struct {
	*registertest.Cluster
	t               *testing.T
	gateway, daemon *registertest.Client
}

func newScriptedCluster(t *testing.T, machine register.Machine) *scriptedCluster {
	return newScriptedClusterWithFeed(t, machine, nil)
}

func newScriptedClusterWithFeed(t *testing.T, machine register.Machine, newFeed func(*registertest.Node) register.Feed) *scriptedCluster {
	return newScriptedClusterWithOptions(t, registertest.Options{Machine: machine, NewFeed: newFeed})
}

func newScriptedClusterWithOptions(t *testing.T, options registertest.Options) *scriptedCluster {
	options.Seed, options.Catalog = 1, catalogtest.Options{SpareNodeCount: 5, PartitionCount: 1, Settings: []string{"tombstone-retention=0s"}}
	c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(options)}
	t.Cleanup(c.Close)
	c.gateway, c.daemon = c.NewClient(rpc.RoleGateway), c.NewClient(rpc.RoleDaemon)
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
	return c
}

type machineFunc func(register.Input) (register.Outcome, error)

func (f machineFunc) Apply(input register.Input) (register.Outcome, error) { return f(input) }

func (c *scriptedCluster) setPlacement(current, next ring.List) {
	c.Publisher.Publish(catalogtest.SetPlacement(c.Map(), hotPartition, current, next))
	c.World.RunFor(2 * c.Publisher.MaxDelay)
}

// publishMapTo gives m to clients. The other processes learn it only when they request it.
func (c *scriptedCluster) publishMapTo(m *catalog.Map, clients ...*registertest.Client) {
	c.Publisher.MaxDelay = 1000 * time.Hour
	c.Publisher.Publish(m)
	for _, client := range clients {
		client.Source.RequestRevision(m.Revision, rpc.Peer{})
	}
	c.World.RunFor(5 * time.Millisecond)
}

// dropRequests drops the requests of a method to the given nodes, and no others.
func (c *scriptedCluster) dropRequests(methodName string, nodes ...ring.NodeID) {
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == methodName && slices.Contains(nodes, ring.NodeID(to.ID))
	}
}

func (c *scriptedCluster) runTask(client *registertest.Client, task func() error) (err error) {
	c.t.Helper()
	if !client.Process.Run(time.Hour, func() { err = task() }) {
		c.t.Fatal("the task did not return")
	}
	return err
}

func (c *scriptedCluster) requireCode(err error, expected rpc.Code) {
	c.t.Helper()
	register.RequireCode(c.t, err, expected)
}

func (c *scriptedCluster) requireNoError(err error) {
	c.t.Helper()
	c.requireCode(err, 0)
}

func (c *scriptedCluster) beginWrite(key catalog.Key) (write register.Write) {
	c.t.Helper()
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		write, err = c.gateway.Records.Begin(key, blob.Buffered)
		return err
	}))
	return write
}

func (c *scriptedCluster) commitWrite(write register.Write, value uint64, upload *blob.Upload) error {
	return c.runTask(c.gateway, func() error {
		_, err := c.gateway.Records.Commit(write, register.Change{
			Command: operation{value: value}.encode(), Authorizer: registertest.Authorizer{}, Upload: upload,
		})
		return err
	})
}

func (c *scriptedCluster) writeValue(key catalog.Key, value uint64) {
	c.t.Helper()
	c.requireNoError(c.commitWrite(c.beginWrite(key), value, nil))
}

func (c *scriptedCluster) requireValue(key catalog.Key, expected uint64) {
	c.t.Helper()
	var value uint64
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		value, err = executeOperation(c.gateway, key, operation{})
		return err
	}))
	if value != expected {
		c.t.Fatalf("key=%v has value=%d, expected %d", key, value, expected)
	}
}

func (c *scriptedCluster) takeCheckpoint() error {
	return c.runTask(c.daemon, func() error { return c.daemon.TakeCheckpoint(hotPartition) })
}

func (c *scriptedCluster) requireActive() {
	c.t.Helper()
	if !c.WaitUntilActive(time.Minute) {
		c.t.Fatal("a live node is still recovering")
	}
}

// crashDuringProposal kills coordinator and a new client once the proposal for request is on the coordinator's disk alone.
func (c *scriptedCluster) crashDuringProposal(coordinator ring.NodeID, role rpc.Role, request func(*registertest.Client) error) {
	c.t.Helper()
	client, isProposed := c.NewClient(role), false
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		isAccept := method.Name == "register.accept"
		isProposed = isProposed || isAccept && from == rpc.NodePeer(coordinator)
		return 0, isAccept
	}
	var err error
	if hasReturned := client.Process.Run(200*time.Millisecond, func() { err = request(client) }); hasReturned || !isProposed {
		c.t.Fatalf("has_returned=%t error=%v, expected a pending proposal of node=%d", hasReturned, err, coordinator)
	}
	client.Process.Kill()
	c.Kill(coordinator)
	c.SetDown(coordinator, true)
	c.dropRequests("")
	c.World.RunFor(time.Second)
}

func (c *scriptedCluster) crashDuringWrite(coordinator ring.NodeID, write register.Write, value uint64) {
	c.t.Helper()
	c.crashDuringProposal(coordinator, rpc.RoleGateway, func(client *registertest.Client) error {
		_, err := client.Records.Commit(write, register.Change{Command: operation{value: value}.encode(), Authorizer: registertest.Authorizer{}})
		return err
	})
}

func (c *scriptedCluster) restartAfterCrash(nodes ...ring.NodeID) {
	c.t.Helper()
	for _, id := range nodes {
		c.RestartUnclean(id, c.Node(id).Store.Snapshot())
	}
	c.requireActive()
	c.World.RunFor(10 * time.Second)
}

func (c *scriptedCluster) readValue(key catalog.Key) (value uint64) {
	c.t.Helper()
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		value, err = executeOperation(c.gateway, key, operation{})
		return err
	}))
	return value
}

// surveyHookMachine calls onSurvey when a coordinator lists the blobs of the value 1.
type surveyHookMachine struct {
	swapMachine
	onSurvey func()
}

func (m *surveyHookMachine) ListBlobs(_ catalog.Key, state register.State) ([]blob.Ref, error) {
	if onSurvey := m.onSurvey; onSurvey != nil && decodeValue(state.Value) == 1 {
		m.onSurvey = nil
		onSurvey()
	}
	return nil, nil
}

func (*surveyHookMachine) Postpone(_ *catalog.Map, _ catalog.Key, state register.State, _ time.Time) (register.State, error) {
	return state, nil
}

// blobMachine is a swapMachine whose value 2 references ref.
type blobMachine struct {
	surveyHookMachine
	ref blob.Ref
}

func (m *blobMachine) ListBlobs(_ catalog.Key, state register.State) ([]blob.Ref, error) {
	if decodeValue(state.Value) == 2 {
		return []blob.Ref{m.ref}, nil
	}
	return nil, nil
}

// startBlobWrite leaves value 1 checkpointed and the blob of value 2 uploaded. images holds the disks of the primaries without that blob.
func startBlobWrite(t *testing.T) (c *scriptedCluster, write register.Write, images map[ring.NodeID]*memstore.Snapshot) {
	return startBlobWriteWith(t, newScriptedCluster)
}

func startBlobWriteWith(
	t *testing.T, newCluster func(*testing.T, register.Machine) *scriptedCluster,
) (c *scriptedCluster, write register.Write, images map[ring.NodeID]*memstore.Snapshot) {
	machine := &blobMachine{}
	c, images = newCluster(t, machine), map[ring.NodeID]*memstore.Snapshot{}
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	for id := ring.NodeID(1); id <= 3; id++ {
		images[id] = c.Node(id).Store.Snapshot()
	}
	write = c.beginWrite(firstKey)
	machine.ref = c.uploadBlob(write, 512<<10).Ref
	return c, write, images
}
