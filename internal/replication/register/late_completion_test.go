package register_test

import (
	"fmt"
	"testing"
	"time"
)

// Only node 1 has the proposal, and nodes 2 and 3 could disprove it.
func TestRestrictingChangeWaitsForSkippedFailedWrite(t *testing.T) {
	c, write, _ := startBlobWrite(t)
	c.crashDuringWrite(1, write, 2)
	c.settleWithUnreadableBlob()
	if c.RunBarrier(0, time.Minute) {
		t.Fatal("the change has returned while the write was undecided")
	}
	c.dropRequests("")
	c.World.RunFor(10 * time.Second)
	c.completeRestriction()
	// The write is decided before the change returns, so the quorum that lacked it has the same value as any other.
	c.omitNodes(1)
	c.restartNodes(2, 3)
	c.requireActive()
	expected := c.readValue(firstKey)
	c.omitNodes(2, 3)
	c.restartNodes(1)
	c.requireActive()
	c.requireValue(firstKey, expected)
}

// The failed write is that of secondKey. A skipped proposal of firstKey makes its range unproven only for firstKey.
func TestObsoleteWriteIsNotCompletedAfterPowerLoss(t *testing.T) {
	for _, isUnproven := range []bool{false, true} {
		t.Run(fmt.Sprint("is_unproven=", isUnproven), func(t *testing.T) {
			c, write, _ := startBlobWrite(t)
			c.writeValue(secondKey, 1)
			c.requireNoError(c.takeCheckpoint())
			c.crashDuringWrite(1, c.beginWrite(secondKey), 3)
			c.requireValue(secondKey, 1)
			if isUnproven {
				c.crashDuringWrite(2, write, 2)
			}
			c.World.RunFor(10 * time.Second)
			c.dropBlobRequests()
			c.restrictBucket()
			c.omitNodes(3)
			c.restartNodes(2, 4, 5)
			c.requireActive()
			c.requireValue(secondKey, 1)

			c.dropRequests("")
			c.restartFromImages(nil)
			c.requireValue(secondKey, 1)
		})
	}
}
