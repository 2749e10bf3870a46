package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/transport/rpc"
)

// purgeFirstKey leaves the only version of the first key in the trash of an active bucket.
func (c *testCluster) purgeFirstKey() {
	c.putObjects(1)
	selector := &controlapi.PurgeSelector{Bucket: c.bucket}
	c.applyAdminChange(controlapi.AdminChange{OrderPurge: selector})
	c.startDaemons()
	c.waitUntil("the version is purged", func() bool { return c.countTrashedVersions(object.PurgeVersion) == 1 })
	c.applyAdminChange(controlapi.AdminChange{CancelPurge: selector})
	delete(c.contents, makeName(0))
}

// sendDelayedRestore ends the administrator's process while its request is on the way.
func (c *testCluster) sendDelayedRestore(delay time.Duration) {
	isSent := false
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "removal.restore" {
			return 0, false
		}
		isSent = true
		return delay, false
	}
	client := c.NewClient(rpc.RoleAdmin)
	client.Process.Run(time.Second, func() {
		_, _ = removal.Client{Environment: client.Environment, Node: 1}.Restore(catalog.MakeObjectKey(c.bucket, makeName(0)), true)
	})
	client.Process.Pause()
	c.Network.Intercept = nil
	requireEqual(c, "is_sent", isSent, true)
}

func TestDelayedRestoreDoesNotUndoLaterDelete(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.purgeFirstKey()
	c.putObjects(1)
	c.sendDelayedRestore(5 * time.Second)
	c.deleteObjects()
	c.World.RunFor(time.Minute)
	c.checkContents(1)
}

func TestRestoreTakesEffectOnlyBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[time.Duration]removal.RestoreResult{5 * time.Second: {}, 2 * time.Minute: {RestoredCount: 1}} {
		c := newTestCluster(t, 1, ring.Hot)
		c.purgeFirstKey()
		c.sendDelayedRestore(delay)
		c.World.RunFor(delay + time.Minute)
		requireEqual(c, "result_of_next_restore", c.restoreKey(makeName(0)), expected)
	}
}
