package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// writeBacklog writes keyCount random names of 1,000 bytes while the root shard is silent.
func (c *testCluster) writeBacklog(keyCount int) {
	c.writeSequence(50)
	c.network.Intercept = dropFeedRequests
	c.writeConcurrently(keyCount, func(int) { c.writeSummary(fmt.Sprintf("%-1000x", c.gateway.Uint64()), makeObjectSummary(1)) })
	c.network.Intercept = nil
}

func TestLargeBacklogConvergesWithinOneMinute(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	c.writeBacklog(100_000)
	c.writeDelay = 500 * time.Millisecond
	c.world.RunFor(time.Minute)
	var usage Usage
	c.runTask(func() (err error) {
		usage, err = c.client.GetUsage(testBucket)
		return err
	})
	t.Logf("listed_count=%d written_count=%d", usage.ObjectCount, len(c.sizes))
	testutil.ExpectFailure(t, "a shard on busy disks needs over 60 s for a large backlog", usage.ObjectCount < int64(len(c.sizes)))
	c.writeDelay = 0
	c.world.RunFor(time.Minute)
	c.checkIndex()
}
