package register_test

import (
	"testing"
	"time"
)

// settleWithUnreadableBlob has nodes 1, 4 and 5 settle the partition while only nodes 2 and 3 can decide firstKey.
func (c *scriptedCluster) settleWithUnreadableBlob() {
	c.World.RunFor(10 * time.Second)
	c.dropBlobRequests()
	c.publishRestriction()
	c.World.RunFor(time.Second)
	c.omitNodes(2, 3)
	c.restartNodes(1, 4, 5)
	c.requireActive()
	c.attemptBarrier()
	c.requireOnlyFirstKeyUnavailable()
}

func TestSkippedWriteIsReadableAsSoonAsItsBlobIs(t *testing.T) {
	c, write, _ := startBlobWrite(t)
	c.requireNoError(c.commitWrite(write, 2, nil))
	c.settleWithUnreadableBlob()
	c.dropRequests("")
	c.requireValue(firstKey, 2)
}

func TestReadSupersedesAProposalThatTheSettlementHasSkipped(t *testing.T) {
	c, write, _ := startBlobWrite(t)
	c.crashDuringWrite(1, write, 2)
	c.settleWithUnreadableBlob()
	c.omitNodes(1)
	c.dropRequests("")
	c.restartNodes(2, 3)
	c.requireActive()
	c.requireValue(firstKey, 1)
	c.omitNodes(2, 3)
	c.restartNodes(1)
	c.requireActive()
	c.requireValue(firstKey, 1)
}

// The change index of node 1 lacks value 4, so a range of the settlement contains it.
func TestRangeBelowASkippedProposalDoesNotDisproveItsPredecessor(t *testing.T) {
	c, write, _ := startBlobWrite(t)
	images := c.takeImages()
	c.writeValue(firstKey, 4)
	c.crashDuringWrite(1, write, 2)
	c.omitNodes(2, 3)
	c.settleWithUnreadableBlob()
	c.omitNodes(1)
	c.RestartUnclean(2, images[2])
	c.restartNodes(3, 4, 5)
	c.requireActive()
	c.dropRequests("")
	c.restartAfterCrash(1)
	if value := c.readValue(firstKey); value == 1 {
		t.Error("value=1, expected the acknowledged 4 or its successor")
	}
}
