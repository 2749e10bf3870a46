package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// Only node 1 has the proposal, and nodes 2 and 3 could disprove it.
func TestSkippedFailedWriteIsNotCompletedOnceItsBlobIsReadable(t *testing.T) {
	c, write, _ := startBlobWrite(t)
	c.crashDuringWrite(1, write, 2)
	c.settleWithUnreadableBlob()
	c.dropRequests("")
	testutil.ExpectFailure(t, "a skipped failed write takes effect after a restricting change", c.readValue(firstKey) == 2)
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
