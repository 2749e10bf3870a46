package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

var createdKey = catalog.MakeObjectKey(catalogtest.HotBucket, "created")

func newReinstatingCluster(t *testing.T, machine register.Machine) *scriptedCluster {
	return newScriptedClusterWithOptions(t, registertest.Options{Machine: machine, ClusterVersion: rpc.ClusterVersion3})
}

func (c *scriptedCluster) useClusterVersion3() {
	m := catalogtest.Apply(c.Map(), catalog.Delta{})
	m.ClusterVersion = rpc.ClusterVersion3
	c.Publisher.Publish(m)
	c.World.RunFor(2 * c.Publisher.MaxDelay)
}

// imageSchedule reverts some primaries to images that lack one write of each key, while the other primaries are absent.
type imageSchedule struct {
	reverted, absent []ring.NodeID
	// isCheckpointedBefore and isCheckpointedAfter refer to the writes before and after the images.
	isCheckpointedBefore, isCheckpointedAfter bool
	// isPaused means that the absent primaries return without a restart.
	isPaused bool
}

// deletingMachine is a swapMachine that, like the machine of objects, does not write to delete an absent value.
var deletingMachine = machineFunc(func(input register.Input) (register.Outcome, error) {
	if input.Current.IsTombstone && decodeValue(input.Command) == 0 {
		return register.Outcome{IsRedundantDelete: true}, nil
	}
	return swapMachine{}.Apply(input)
})

func (s imageSchedule) forgetWrites(t *testing.T) *scriptedCluster {
	c, images := newReinstatingCluster(t, deletingMachine), map[ring.NodeID]*memstore.Snapshot{}
	c.writeValue(firstKey, 1)
	c.writeValue(secondKey, 1)
	if s.isCheckpointedBefore {
		c.requireNoError(c.takeCheckpoint())
	}
	for _, id := range s.reverted {
		images[id] = c.Node(id).Store.Snapshot()
	}
	c.dropRequests("register.accept", 4, 5)
	c.writeValue(firstKey, 2)
	c.writeValue(secondKey, 0)
	c.writeValue(createdKey, 2)
	c.dropRequests("")
	if s.isCheckpointedAfter {
		c.requireNoError(c.takeCheckpoint())
	}
	for _, id := range s.absent {
		if s.isPaused {
			c.Node(id).Process.Pause()
		} else {
			c.Kill(id)
		}
		c.SetDown(id, true)
	}
	for _, id := range s.reverted {
		c.RestartUnclean(id, images[id])
	}
	c.requireActive()
	c.World.RunFor(10 * time.Second)
	// The attempt proposes the old contents again, under versions above those of the forgotten writes.
	if c.takeCheckpoint() == nil {
		t.Fatal("a checkpoint succeeded without all primaries")
	}
	return c
}

func (s imageSchedule) returnPrimaries(c *scriptedCluster) {
	for _, id := range s.absent {
		if s.isPaused {
			c.Node(id).Process.Resume()
			c.SetDown(id, false)
		} else {
			c.RestartUnclean(id, c.Node(id).Store.Snapshot())
		}
		c.requireActive()
	}
	c.World.RunFor(10 * time.Second)
}

func TestWritesThatAnImageLacksAreReinstated(t *testing.T) {
	for _, s := range []imageSchedule{
		{reverted: []ring.NodeID{1}, absent: []ring.NodeID{2, 3}},
		{reverted: []ring.NodeID{3}, absent: []ring.NodeID{1, 2}},
		{reverted: []ring.NodeID{1, 2}, absent: []ring.NodeID{3}},
		{reverted: []ring.NodeID{2, 3}, absent: []ring.NodeID{1}},
	} {
		for flags := range 16 {
			s.isCheckpointedBefore, s.isCheckpointedAfter, s.isPaused = flags&1 != 0, flags&2 != 0, flags&4 != 0
			isReadEarly := flags&8 != 0
			t.Run(fmt.Sprintf("%+v is_read_early=%t", s, isReadEarly), func(t *testing.T) {
				c := s.forgetWrites(t)
				s.returnPrimaries(c)
				for _, key := range []catalog.Key{firstKey, secondKey, createdKey} {
					if isReadEarly {
						c.readValue(key)
					}
				}
				// A coordinator that was paused learns from the first attempt that its ballot has ended.
				if c.takeCheckpoint() != nil {
					c.requireNoError(c.takeCheckpoint())
				}
				c.requireValueOnEveryPrimary(firstKey, 2)
				c.requireValueOnEveryPrimary(secondKey, 0)
				c.requireValueOnEveryPrimary(createdKey, 2)
			})
		}
	}
}

var oneImageSchedule = imageSchedule{reverted: []ring.NodeID{1}, absent: []ring.NodeID{2, 3}}

func TestRecoveryOfOneHolderReinstatesItsWrites(t *testing.T) {
	c := oneImageSchedule.forgetWrites(t)
	imageSchedule{absent: []ring.NodeID{2}}.returnPrimaries(c)
	c.requireValue(firstKey, 2)
	c.requireValue(secondKey, 0)
	c.requireValue(createdKey, 2)
}

func TestForgottenWriteDoesNotReplaceALaterOne(t *testing.T) {
	c := oneImageSchedule.forgetWrites(t)
	c.writeValue(firstKey, 3)
	c.writeValue(secondKey, 3)
	c.writeValue(createdKey, 0)
	oneImageSchedule.returnPrimaries(c)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, 3)
	c.requireValue(secondKey, 3)
	c.requireValue(createdKey, 0)
}

// The disks equal those after an unacknowledged write that the first primary has not synced before its crash.
func TestWriteIsNotReinstatedAfterARestrictingChange(t *testing.T) {
	c := oneImageSchedule.forgetWrites(t)
	c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}))
	seen := c.readValue(firstKey)
	oneImageSchedule.returnPrimaries(c)
	c.requireNoError(c.takeCheckpoint())
	c.requireValue(firstKey, seen)
}

func TestReadFromRecentImageWhileOtherHoldersAreDown(t *testing.T) {
	value := oneImageSchedule.forgetWrites(t).readValue(firstKey)
	testutil.ExpectFailure(t, "a read returns the value of an unrecognized disk image", value == 1)
}

func TestReinstatementWithoutALeaseTakesNoRoundPerTenant(t *testing.T) {
	const tenantCount = 300
	c := oneImageSchedule.forgetWrites(t)
	var delta catalog.Delta
	for id := catalogtest.Tenant + 1; id <= tenantCount; id++ {
		delta.Tenants = append(delta.Tenants, &catalog.Tenant{ID: id})
	}
	c.Publisher.Publish(catalogtest.Apply(c.Map(), delta))
	fetchCount := 0
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		// A restart replaces the Source of a node.
		for _, id := range []ring.NodeID{1, 2, 3} {
			c.Node(id).Source.LacksCatalogLease = true
		}
		if method.Name == "register.fetch" {
			fetchCount++
		}
		return 0, false
	}
	oneImageSchedule.returnPrimaries(c)
	c.requireValue(firstKey, 2)
	if fetchCount == 0 || fetchCount >= tenantCount {
		t.Errorf("fetch_count=%d, expected 1 to %d", fetchCount, tenantCount-1)
	}
}

// In each of these tests, unrecognized disk images and absent holders make a quorum forget the acknowledged value 2.

func TestForgottenWriteOfAKeyThatHasChanged(t *testing.T) {
	c := oneImageSchedule.forgetWrites(t)
	c.requireNoError(c.runTask(c.gateway, func() error {
		_, err := executeOperation(c.gateway, firstKey, operation{isWrite: true, isConditional: true, expected: 1, value: 3})
		return err
	}))
	oneImageSchedule.returnPrimaries(c)
	c.requireNoError(c.takeCheckpoint())
	testutil.ExpectFailure(t, "a write that builds on the older value displaces a forgotten one", c.readValue(firstKey) == 3)
}

func TestForgottenWriteBeforeARestrictingChange(t *testing.T) {
	c := oneImageSchedule.forgetWrites(t)
	c.restrictBucket()
	oneImageSchedule.returnPrimaries(c)
	c.requireNoError(c.takeCheckpoint())
	testutil.ExpectFailure(t, "a forgotten write stays lost after a restricting change", c.readValue(firstKey) == 1)
}

func TestForgottenWriteWhoseHoldersHaveLeftTheList(t *testing.T) {
	c, next := oneImageSchedule.forgetWrites(t), ring.List{1, 6, 7, 4, 5}
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, next)
	c.requireNoError(c.runTask(c.daemon, func() error {
		return c.daemon.Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), hotPartition))
	}))
	c.setPlacement(next, nil)
	oneImageSchedule.returnPrimaries(c)
	c.requireNoError(c.takeCheckpoint())
	testutil.ExpectFailure(t, "a forgotten write stays lost once its holders have left the list", c.readValue(firstKey) == 1)
}

func TestForgottenWriteThatOnlyOneHandoffHolds(t *testing.T) {
	c := forgetHandoffWrite(t, []ring.NodeID{1, 2}, []ring.NodeID{4}, []ring.NodeID{3, 5})
	c.requireNoError(c.takeCheckpoint())
	c.restartAfterCrash(4)
	testutil.ExpectFailure(t, "a checkpoint voids a write that two images lack and an absent handoff holds", c.readValue(firstKey) == 1)
}

func TestForgottenWriteWithAnEmptiedHandoff(t *testing.T) {
	c := forgetHandoffWrite(t, []ring.NodeID{1}, []ring.NodeID{4, 5}, []ring.NodeID{2, 3})
	c.eraseNodes(5)
	c.World.RunFor(10 * time.Second)
	c.requireNoError(c.takeCheckpoint())
	c.restartAfterCrash(4)
	testutil.ExpectFailure(t, "a checkpoint voids a write that an image and an emptied handoff lack", c.readValue(firstKey) == 1)
}

func TestForgottenWriteWhoseBlobWasCollected(t *testing.T) {
	c, write, images := startBlobWriteWith(t, newReinstatingCluster)
	c.requireNoError(c.commitWrite(write, 2, nil))
	for _, id := range oneImageSchedule.absent {
		var batch storage.Batch
		batch.DeleteBlob(makeAddress(write).StorageKey())
		c.requireNoError(c.Node(id).Store.Commit(&batch, func(error) {}))
	}
	c.World.RunFor(time.Second)
	c.pauseNodes(oneImageSchedule.absent...)
	c.RestartUnclean(1, images[1])
	c.requireActive()
	oneImageSchedule.returnPrimaries(c)
	c.requireNoError(c.takeCheckpoint())
	testutil.ExpectFailure(t, "a forgotten write stays lost without its blob", c.readValue(firstKey) == 1)
}
