package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

// inspectAfterDelay inspects the first key like `verify`. start runs at its first inventories, which then take delay.
func (c *testCluster) inspectAfterDelay(delay time.Duration, start func()) (versions []repair.ObjectVersion, err error) {
	var startedAt time.Time
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from.Role != rpc.RoleAdmin || method.Name != "blob.inventory" {
			return 0, false
		}
		if startedAt.IsZero() {
			startedAt = c.World.Now()
		}
		return max(startedAt.Add(delay).Sub(c.World.Now()), 0), false
	}
	client, placement, isDone := c.administrator, c.getPlacement(), false
	objects := object.NewService(client.Environment, client.Records, client.Blobs)
	inspector := repair.NewInspector(client.Environment, client.Records, client.Blobs, objects).WithAnchoredBlobs()
	client.Process.Go(func() {
		keys := []catalog.Key{catalog.MakeObjectKey(c.bucket, makeName(0))}
		err = inspector.InspectKeys(placement, keys, repair.ReadContents, func(inspected []repair.Object) {
			versions = inspector.ListVersions(&inspected[0])
		})
		isDone = true
	})
	c.waitUntil("the survey has started", func() bool { return !startedAt.IsZero() })
	start()
	c.waitUntil("the inspection has ended", func() bool { return isDone })
	return versions, err
}

func TestInspectionFollowsTransition(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("checkpoint-interval=1s")
	c.putVersion(makeName(0), transitionSize, object.Attributes{})
	c.configureTransitions()
	versions, err := c.inspectAfterDelay(40*time.Second, c.startDaemons)
	c.requireNoError(err)
	if version := versions[0]; version.IsDeleted || version.Health != repair.Complete || version.StorageClass != lifecycle.GlacierIR {
		t.Errorf("version=%+v, expected complete fragments", version)
	}
}

func TestInspectionNoticesMoveOfColdPartition(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), 100, infrequentAccess)
	_, err := c.inspectAfterDelay(10*time.Second, func() { c.inColdRing(c.replacePrimary) })
	requireEqual(c, "code", rpc.GetCode(err), rpc.CodeConflict)
}

func TestRepeatedCompletionOfColdClassEndsOnSlowNetwork(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	input, startedAt := c.putParts(makeName(0), infrequentAccess, 100), c.World.Now()
	c.Network.Intercept = func(from, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from.Role != rpc.RoleGateway || c.World.Now().Sub(startedAt) > time.Minute {
			return 0, false
		}
		return 300 * time.Millisecond, false
	}
	for range 2 {
		c.requireNoError(c.runTask(c.gateway.Process, func() error { _, err := c.objects.CompleteUpload(input); return err }))
	}
	requireEqual(c, "is_within_timeout", c.World.Now().Sub(startedAt) < 20*time.Second, true)
}
