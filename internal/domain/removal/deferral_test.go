package removal_test

import (
	"testing"
)

func TestSparseGarbageSharesItsEvidenceAndPermits(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		const overwriteCount = 60
		c.changeSettings("trash-retention=1h")
		c.putObjects(overwriteCount)
		c.startDaemons()
		settings, counts := c.Map().Settings, c.countRequests()
		for index := range overwriteCount {
			c.putObject(makeName(index))
			c.World.RunFor(settings.CheckpointInterval)
		}
		c.World.RunFor(settings.GetGarbageDeferral())
		requireEqual(c, "inventory", c.readInventory(), c.makeInventory(overwriteCount, overwriteCount, overwriteCount))
		if count := counts["removal.remove"]; count > c.policy.CopyCount()*overwriteCount/8 {
			c.t.Errorf("request_count=%d for the trashing of blob_count=%d", count, overwriteCount)
		}

		c.World.SkipTime(settings.TrashRetention - 2*overwriteCount*settings.CheckpointInterval)
		clear(counts)
		c.World.RunFor(2*overwriteCount*settings.CheckpointInterval + settings.GetTrashDeferral())
		requireEqual(c, "inventory", c.readInventory(), c.makeInventory(overwriteCount, 0, overwriteCount))
		if count := counts["removal.remove"]; count > 2*c.policy.CopyCount() {
			c.t.Errorf("request_count=%d to empty the trash, expected one or two for each device", count)
		}
	})
}
