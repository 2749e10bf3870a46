package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// No schedule of this file reverts a disk.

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

// The attempts have different values, as those of a PUT have different version IDs.
func TestSecondAttemptOfAWriteDoesNotReplaceTheFirst(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	write := c.beginWrite(firstKey)
	c.crashDuringWrite(1, write, 2)
	c.crashDuringWrite(2, write, 3)
	c.restartAfterCrash(1, 3, 4, 5)
	c.requireValue(firstKey, 2)
	c.restartAfterCrash(2)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, 2)
}

func TestWriteIsNotReinstatedPastAFence(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	write := c.beginWrite(firstKey)
	c.crashDuringProposal(1, rpc.RoleNode, func(client *registertest.Client) error {
		_, err := client.Records.RaiseFence(firstKey, write.Origin)
		return err
	})
	c.crashDuringWrite(2, write, 2)
	c.restartAfterCrash(1, 3, 4, 5)
	c.requireValue(firstKey, 1)
	c.restartAfterCrash(2)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, 1)
}

func TestDeleteBeforeTheFirstUncleanStartSupersedesAFailedWrite(t *testing.T) {
	c := newScriptedCluster(t, deletingMachine)
	c.crashDuringWrite(1, c.beginWrite(firstKey), 2)
	c.writeValue(firstKey, 0)
	c.restartAfterCrash(2, 3, 4, 5)
	c.requireValue(firstKey, 0)
	c.restartAfterCrash(1)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, 0)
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

func TestRevocationDuringTheBlobSurveyPreventsReinstatement(t *testing.T) {
	for _, isCoordinatorInformed := range []bool{true, false} {
		t.Run(fmt.Sprint("is_coordinator_informed=", isCoordinatorInformed), func(t *testing.T) {
			machine := &surveyHookMachine{}
			c := newScriptedCluster(t, machine)
			m, grantee := catalogtest.AddTenant(c.Map(), "grantee")
			c.Publisher.Publish(m)
			c.World.RunFor(time.Second)
			c.writeValue(firstKey, 1)
			c.crashDuringWrite(1, c.beginWrite(firstKey), 2)
			c.restartAfterCrash(2, 3, 4, 5)
			c.writeValue(secondKey, 1)
			machine.onSurvey = func() {
				revoked := *c.Map().FindTenant(grantee)
				revoked.Revision = c.Map().Revision + 1
				c.Publisher.MaxDelay = 1000 * time.Hour
				c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{Tenants: []*catalog.Tenant{&revoked}}))
				for id := ring.NodeID(1); id <= 5; id++ {
					if id > 2 || isCoordinatorInformed {
						c.Node(id).Source.RequestRevision(revoked.Revision, rpc.Peer{})
					}
				}
				c.Node(2).Environment.Runtime.Sleep(20 * time.Millisecond)
			}
			c.restartAfterCrash(1)
			if machine.onSurvey != nil {
				t.Fatal("no coordinator has surveyed the blobs")
			}
			c.requireValue(firstKey, 1)
		})
	}
}

// The survey would make the key wait for silent devices.
func TestBlobsOfARestrictedWriteAreNotSurveyed(t *testing.T) {
	machine := &surveyHookMachine{}
	c := newScriptedCluster(t, machine)
	c.writeValue(firstKey, 1)
	c.crashDuringWrite(1, c.beginWrite(firstKey), 2)
	c.restartAfterCrash(2, 3, 4, 5)
	c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}))
	c.requireValue(firstKey, 1)
	machine.onSurvey = func() { t.Error("a coordinator has surveyed the blobs of a write that cannot be reinstated") }
	c.restartAfterCrash(1)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, 1)
}
