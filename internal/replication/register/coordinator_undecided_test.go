package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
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
	c.RunBarrier(0, 3*changeTimeout)
	c.requireOnlyFirstKeyUnavailable()
}

func TestSkippedWriteIsReadableAsSoonAsItsBlobIs(t *testing.T) {
	t.Parallel()
	c, write, _ := startBlobWrite(t)
	c.requireNoError(c.commitWrite(write, 2, nil))
	c.settleWithUnreadableBlob()
	c.dropRequests("")
	c.requireValue(firstKey, 2)
}

func TestReadSupersedesAProposalThatTheSettlementHasSkipped(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// The merge itself resolves over maxUncertainCount uncertain keys, and each of its batches contains an undecided one.
func TestUndecidedKeysDoNotBlockAMergeOfManyUncertainKeys(t *testing.T) {
	t.Parallel()
	c, keys := newScriptedCluster(t, swapMachine{}), []catalog.Key{firstKey}
	for index := range 1100 {
		keys = append(keys, catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprintf("key-%04d", index)))
	}
	for index := 0; index < len(keys); index += 100 {
		c.writeValue(keys[index], 2)
	}
	c.writeValue(secondKey, 1)
	c.dropRequests("register.accept", 2, 3, 4, 5)
	writer := c.NewClient(rpc.RoleGateway)
	c.World.Schedule(280*time.Millisecond, func() { erasePredecessors(c.Node(1)) })
	for _, isOverwrite := range []bool{false, true} {
		for index, key := range keys {
			if (index%100 == 0) == isOverwrite {
				writer.Process.Go(func() { _, _ = executeOperation(writer, key, operation{isWrite: true, value: 3}) })
			}
		}
		c.World.RunFor(150 * time.Millisecond)
	}
	writer.Process.Kill()
	c.omitNodes(1)
	c.dropRequests("")
	c.restrictBucket()
	c.requireValue(secondKey, 1)
	c.omitNodes(2, 3)
	c.Restart(1)
	c.requireActive()
	c.restrictBucket()
	c.World.RunFor(10 * time.Minute)
	c.requireOnlyFirstKeyUnavailable()
	c.restartNodes(2, 3)
	c.requireActive()
	c.requireCheckpointedValue(2)
	c.requireValue(keys[1], 0)
}
