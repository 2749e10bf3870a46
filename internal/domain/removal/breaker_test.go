package removal_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/state"
)

func (c *testCluster) countEmptiedKeys() int {
	return len(c.queryLog(removal.ActionRemoved, removal.Reason(object.EmptyTrash.String())))
}

func TestTrippedBreakerFreezesTheTrash(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("tenant-breaker-minimum=2", "tenant-breaker-percent=0", "trash-retention=2m")
		c.putObjects(13)
		c.World.RunFor(2 * time.Minute)
		c.startDaemons()
		c.expirePrefix(makeName(0))
		c.waitUntil("a version has expired", func() bool { return c.countTrashedVersions(object.ExpireVersion) == 1 })
		c.expirePrefix("key-01")
		c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(1) })
		c.configureBucket(object.LifecycleDocument, nil)
		c.World.RunFor(6 * time.Minute)
		c.applyAdminChange(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{}})
		c.World.RunFor(100 * time.Second)
		requireEqual(c, "emptied_count", c.countEmptiedKeys(), 0)
		c.waitUntil("the trash is emptied", func() bool { return c.countEmptiedKeys() == 1 })
	})
}

func TestDailyExpiryPassesAndItsBacklogTrips(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		const dailyCount, dayCount = 3, 6
		c.changeSettings("cluster-breaker-minimum=4")
		c.expirePrefix("key")
		c.startDaemons()
		writeDays := func(name string) {
			for day := range dayCount {
				for index := range dailyCount {
					c.putObject(fmt.Sprint(name, day, index))
				}
				c.World.RunFor(c.Map().Settings.LifecycleDay)
			}
		}
		writeDays("key")
		writeDays("other")
		requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), dailyCount*dayCount)
		c.expirePrefix("other")
		c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(catalog.AllTenants) })
		c.requireRefusal("hourly_limit=4")
	})
}

func TestBreakerCountsTheBytesOfAPurge(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("tenant-breaker-minimum-gib=0")
		c.putObjects(4)
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: c.bucket}})
		c.startDaemons()
		c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(1) })
		c.requireRefusal("hourly_byte_limit")
		requireEqual(c, "purged_count", c.countTrashedVersions(object.PurgeVersion), 0)
	})
}

func TestTimeGapShortensNoRetentionOfABlob(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("trash-retention=1m")
		c.putObjects(1)
		c.deleteObjects()
		holder := c.getNodeID(0)
		c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobGarbage)))
		c.World.RunFor(time.Hour)
		c.requireCommand(state.Command{Tick: &state.Tick{Slew: time.Hour}})
		c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobTrash)))
		requireEqual(c, "copy_count", len(c.listCopies(holder)), 1)
		c.World.RunFor(time.Minute)
		c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobTrash)))
		requireEqual(c, "copy_count", len(c.listCopies(holder)), 0)
	})
}

func TestTimeGapAgesNoTombstoneOrOrphan(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("tombstone-retention=3m", "orphan-age=3m", "trash-retention=1s")
		c.putObjects(1)
		c.deleteObjects()
		key := catalog.MakeObjectKey(c.bucket, "orphan")
		write := callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, blob.Streamed) })
		callGateway(c, func() (*blob.Upload, error) {
			return c.gateway.Blobs.UploadBytes(key, write.ID, write.Origin, make([]byte, 100_000))
		})
		c.World.RunFor(5 * time.Minute)
		c.requireCommand(state.Command{Tick: &state.Tick{Slew: 5 * time.Minute}})
		c.startDaemons()
		c.requireStableInventory(c.makeInventory(1, 0, 1))
		c.waitUntil("the orphan is gone", func() bool { return c.readInventory().liveCount == 0 })
	})
}
