package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// No schedule of this file reverts a disk.

// The attempts have different values, as those of a PUT have different version IDs.
func TestSecondAttemptOfAWriteDoesNotReplaceTheFirst(t *testing.T) {
	c := newReinstatingCluster(t, swapMachine{})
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
	c := newReinstatingCluster(t, swapMachine{})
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
	c := newReinstatingCluster(t, deletingMachine)
	c.crashDuringWrite(1, c.beginWrite(firstKey), 2)
	c.writeValue(firstKey, 0)
	c.restartAfterCrash(2, 3, 4, 5)
	c.requireValue(firstKey, 0)
	c.restartAfterCrash(1)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, 0)
}

func TestRevocationDuringTheBlobSurveyPreventsReinstatement(t *testing.T) {
	for _, isCoordinatorInformed := range []bool{true, false} {
		t.Run(fmt.Sprint("is_coordinator_informed=", isCoordinatorInformed), func(t *testing.T) {
			machine := &surveyHookMachine{}
			c := newReinstatingCluster(t, machine)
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
	c := newReinstatingCluster(t, machine)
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
