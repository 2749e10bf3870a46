package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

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
