package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/transport/rpc"
)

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

func (*surveyHookMachine) Postpone(_ catalog.Key, state register.State, _ time.Time) (register.State, error) {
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
