package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// updateCosts holds what the coordinators have received and sent.
type updateCosts struct{ updateCount, acceptCount, fetchCount, acceptedByteCount, pageByteCount int }

func (c *testCluster) countUpdateCosts() *updateCosts {
	costs := &updateCosts{}
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		size := len(testutil.MustSucceed(request.MarshalMsg(nil)))
		if carrier, hasPayload := request.(rpc.PayloadCarrier); hasPayload {
			size += len(carrier.PayloadField().Data)
		}
		switch method.Name {
		case "register.update", "register.update_batch":
			costs.updateCount++
		case "register.accept":
			costs.acceptCount, costs.acceptedByteCount = costs.acceptCount+1, costs.acceptedByteCount+size
		case "register.fetch":
			costs.fetchCount++
		case "blob.put":
			costs.pageByteCount += size
		}
		return 0, false
	}
	return costs
}

func (c *testCluster) requireAtMost(name string, actual, limit int) {
	c.t.Helper()
	c.t.Logf("%s=%d", name, actual)
	if actual > limit {
		c.t.Errorf("%s=%d, expected at most %d", name, actual, limit)
	}
}

func TestRemovalsOfOnePartitionShareTheirRounds(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		const objectCount = 200
		c.putObjects(objectCount)
		c.expirePrefix("key-")
		c.World.RunFor(time.Minute)
		costs := c.countUpdateCosts()
		c.startDaemons()
		c.waitUntil("all have expired", func() bool { return c.countTrashedVersions(object.ExpireVersion) == objectCount })
		c.changeSettings("trash-retention=1s")
		c.waitUntil("the trash is empty", func() bool {
			return len(c.queryLog(removal.ActionRemoved, removal.Reason(object.EmptyTrash.String()))) == objectCount
		})
		// Each of the two stages has an intent and an execution, and each of those follows a confirmation.
		requireEqual(c, "update_count", costs.updateCount, 2)
		c.requireAtMost("accept_count", costs.acceptCount, 4*(c.policy.QuorumSize()-1))
		c.requireAtMost("fetch_count", costs.fetchCount, 4*c.policy.QuorumSize())
	})
}

func (c *testCluster) putVersions(name string, count int) {
	c.configureBucket(object.VersioningDocument, testutil.MustSucceed(new(object.Configuration).EncodeVersioning(object.VersioningEnabled)))
	for range count {
		c.putObject(name)
	}
}

func TestVersionsOfOneKeyShareTheirProposals(t *testing.T) {
	t.Parallel()
	const expiredCount = 600
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersions(makeName(0), expiredCount+1)
	rules := &lifecycle.Configuration{Rules: []lifecycle.Rule{{ID: "rule", IsEnabled: true, NoncurrentDays: 1}}}
	c.configureBucket(object.LifecycleDocument, testutil.MustSucceed(object.EncodeLifecycle(rules)))
	c.World.RunFor(time.Minute)
	costs := c.countUpdateCosts()
	c.startDaemons()
	c.waitUntil("all have expired", func() bool { return c.countTrashedVersions(object.ExpireVersion) == expiredCount })
	c.requireAtMost("update_count", costs.updateCount, expiredCount/8)
	c.requireAtMost("accept_count", costs.acceptCount, expiredCount/2)
	c.requireAtMost("bytes_per_version", (costs.acceptedByteCount+costs.pageByteCount)/expiredCount, 12<<10)
	requireEqual(c, "refused_count", len(c.queryLog(removal.ActionRefused, "")), 0)
	c.checkContents(1)
	c.configureBucket(object.LifecycleDocument, nil)
	requireEqual(c, "result", c.restoreKey(makeName(0)), removal.RestoreResult{RestoredCount: expiredCount})
}

// The current version of a key is refused while it has older ones, also those that wait for paging.
func TestPurgeOfPagedVersionsMeetsNoRefusal(t *testing.T) {
	t.Parallel()
	const versionCount = 60
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersions(makeName(0), versionCount)
	c.applyAdminChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: c.bucket}})
	c.startDaemons()
	c.waitUntil("all are purged", func() bool { return c.countTrashedVersions(object.PurgeVersion) == versionCount })
	requireEqual(c, "refused_count", len(c.queryLog(removal.ActionRefused, "")), 0)
}

func TestBatchSparesKeysThatClientsHaveChangedSinceThePlan(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		const objectCount = 10
		c.putObjects(objectCount)
		c.expirePrefix("key-")
		c.World.RunFor(time.Minute)
		replacement := []byte("replacement")
		c.onPermit = func(node *sim.Process) {
			c.onPermit = nil
			c.gateway.Process.Go(func() {
				testutil.MustSucceed(c.objects.Put(object.PutInput{Target: c.makeTarget(makeName(4)), Payload: makePayload(replacement)}))
			})
			node.Sleep(time.Second)
		}
		c.startDaemons()
		c.waitUntil("the others have expired", func() bool { return c.countTrashedVersions(object.ExpireVersion) == objectCount-1 })
		c.contents = map[string][]byte{makeName(4): replacement}
		c.checkContents(objectCount)
		requireEqual(c, "refused_count", len(c.queryLog(removal.ActionRefused, "")), 1)
	})
}

func TestLapsedPermitStopsBatchBeforeItsIntents(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(10)
	c.expirePrefix("key-")
	c.World.RunFor(time.Minute)
	c.onPermit = func(node *sim.Process) { node.Sleep(controlapi.PermitDuration) }
	costs := c.countUpdateCosts()
	c.startDaemons()
	c.waitUntil("a permit has lapsed", func() bool { return len(c.queryLog(removal.ActionRefused, "")) > 0 })
	requireEqual(c, "refused_count", len(c.queryLog(removal.ActionRefused, "")), 1)
	requireEqual(c, "unknown_count", len(c.queryLog(removal.ActionUnknown, "")), 0)
	requireEqual(c, "update_count", costs.updateCount, 0)
	c.checkContents(10)
}
