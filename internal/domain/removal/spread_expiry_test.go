package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
)

// runUntilTimeOfDay runs until offset after the next midnight of cluster time. offset may be negative.
func (c *testCluster) runUntilTimeOfDay(offset time.Duration) {
	day := c.Map().Settings.LifecycleDay
	c.World.RunFor(day - time.Duration(c.World.Now().UnixNano())%day + offset)
}

func (c *testCluster) putEmptyObjects(count int, suffix string) {
	for index := range count {
		c.putVersion(makeName(index)+suffix, 0, object.Attributes{})
	}
}

// startScheduledPass restarts the first primary, which leaves its first pass to the planner of the scheduled ones.
func (c *testCluster) startScheduledPass() {
	c.restartNode(c.getNodeID(0))
	c.startDaemons()
	c.waitUntil("the pass has begun", func() bool { return c.countTrashedVersions(object.ExpireVersion) > 0 })
}

func TestSpreadExpiryGetsOneDailyLimit(t *testing.T) {
	t.Parallel()
	const objectCount, day = 1000, 4 * time.Hour
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("lifecycle-day="+day.String(), "checkpoint-interval=1m", "tenant-breaker-minimum=700")
	c.runUntilTimeOfDay(-time.Minute)
	c.putEmptyObjects(objectCount, "")
	c.expirePrefix("key")
	c.World.RunFor(2*day - 4*time.Minute)
	c.startScheduledPass()
	c.World.RunFor(15 * time.Minute)
	requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), 2*removal.VersionBatchSize)
	c.requireRefusal("daily_limit=700")
}

// Overdue versions that waited with the scheduled ones could all be removed below the hourly limit.
func TestSpreadExpiryDelaysNoOverdueVersion(t *testing.T) {
	t.Parallel()
	const objectCount, day = 600, 4 * time.Hour
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("lifecycle-day="+day.String(), "checkpoint-interval=1m")
	c.runUntilTimeOfDay(-time.Minute)
	c.putEmptyObjects(objectCount, "-overdue")
	c.World.RunFor(day)
	c.putEmptyObjects(objectCount, "")
	c.expirePrefix("key")
	c.World.RunFor(day + 2*time.Minute)
	c.startScheduledPass()
	// Each batch has 128 versions of each kind, and is followed by a wait of 83 s. The pass for overdue ones follows a checkpoint-interval.
	c.World.RunFor(75 * time.Second)
	requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), objectCount+removal.VersionBatchSize/2)
	c.waitUntil("all have expired", func() bool { return c.countTrashedVersions(object.ExpireVersion) == 2*objectCount })
}

func TestSpreadExpiryBeginsAtTheNextMidnight(t *testing.T) {
	t.Parallel()
	const objectCount, day = 300, 2 * time.Hour
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("lifecycle-day="+day.String(), "checkpoint-interval=1m")
	c.runUntilTimeOfDay(-time.Minute)
	c.putEmptyObjects(objectCount, "")
	c.World.RunFor(day)
	c.putVersion("key-later", 0, object.Attributes{})
	c.expirePrefix("key")
	c.World.RunFor(day * 3 / 4)
	c.startScheduledPass()
	c.runUntilTimeOfDay(-time.Second)
	requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), objectCount)
	c.World.RunFor(2 * time.Minute)
	requireEqual(c, "expired_count after midnight", c.countTrashedVersions(object.ExpireVersion), objectCount+1)
}
