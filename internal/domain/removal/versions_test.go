package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/service/controller/state"
)

func (c *testCluster) configureBucket(name string, document []byte) {
	configuration := &controlapi.BucketConfiguration{
		Bucket: c.bucket, IfRevision: c.Map().FindBucket(c.bucket).Revision, Name: name, Document: document,
	}
	c.requireCommand(state.Command{ChangeBucket: &controlapi.BucketChange{Configure: configuration}})
}

func (c *testCluster) expirePrefix(prefix string) {
	rule := lifecycle.Rule{ID: "rule", IsEnabled: true, Filter: lifecycle.Filter{Prefix: prefix}, ExpirationDays: 1, AbortUploadDays: 1}
	document, err := object.EncodeLifecycle(&lifecycle.Configuration{Rules: []lifecycle.Rule{rule}})
	c.requireNoError(err)
	c.configureBucket(object.LifecycleDocument, document)
}

func (c *testCluster) countTrashedVersions(kind object.RemovalKind) int {
	return len(c.queryLog(removal.ActionTrashed, removal.Reason(kind.String())))
}

func (c *testCluster) restoreKey(name string) removal.RestoreResult {
	return *callAsAdministrator(c, 1, func(client removal.Client) (*removal.RestoreResult, error) {
		return client.Restore(catalog.MakeObjectKey(c.bucket, name), false)
	})
}

func TestExpiredVersionsAreRestorableUntilTheirRetentionEnds(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(13)
		c.uploadParts("key-01-upload", 2)
		c.expirePrefix("key-01")
		c.startDaemons()
		c.World.RunFor(15 * time.Second)
		requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), 0)
		c.waitUntil("three versions have expired", func() bool { return c.countTrashedVersions(object.ExpireVersion) == 3 })
		requireEqual(c, "result", c.restoreKey(makeName(10)), removal.RestoreResult{DueCount: 1, DueRuleID: "rule"})
		c.configureBucket(object.LifecycleDocument, nil)
		c.requireStableInventory(c.makeInventory(13, 2, 16))

		requireEqual(c, "result", c.restoreKey(makeName(10)), removal.RestoreResult{RestoredCount: 1})
		c.putObject(makeName(11))
		requireEqual(c, "result", c.restoreKey(makeName(11)), removal.RestoreResult{SkippedCount: 1})
		delete(c.contents, makeName(12))
		c.changeSettings("trash-retention=1s", "tombstone-retention=1s")
		c.waitForInventory(c.makeInventory(12, 0, 12))
		c.checkContents(13)
	})
}

func TestPurgeWaitsForGraceAndTrashBeforeItFinishes(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(5)
		c.uploadParts("upload", 1)
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: c.bucket}})
		c.startDaemons()
		c.World.RunFor(15 * time.Second)
		requireEqual(c, "purged_count", c.countTrashedVersions(object.PurgeVersion), 0)
		c.requireStableInventory(c.makeInventory(5, 1, 7))
		requireEqual(c, "purged_count", c.countTrashedVersions(object.PurgeVersion), 5)
		requireEqual(c, "state", c.Map().FindBucket(c.bucket).State, catalog.BucketPurging)
		c.changeSettings("trash-retention=1s")
		c.waitForInventory(inventory{})
		requireEqual(c, "state", c.Map().FindBucket(c.bucket).State, catalog.BucketPurged)
	})
}

func TestBreakerLimitFollowsReportedObjectCount(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		const objectCount, batchSize = 300, 256
		c.changeSettings("tenant-breaker-minimum=1", "tenant-breaker-percent=90")
		c.putObjects(objectCount)
		selector := &controlapi.PurgeSelector{Bucket: c.bucket}
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: selector})
		c.startDaemons()
		c.requireStableInventory(c.makeInventory(objectCount, 0, objectCount))
		c.requireRefusal("hourly_limit=270")
		requireEqual(c, "purged_count", c.countTrashedVersions(object.PurgeVersion), batchSize)
		requireEqual(c, "unknown_count", len(c.queryLog(removal.ActionUnknown, "")), 0)
		c.applyAdminChange(controlapi.AdminChange{CancelPurge: selector})
		for index := range batchSize {
			requireEqual(c, "result", c.restoreKey(makeName(index)), removal.RestoreResult{RestoredCount: 1})
		}
		c.checkContents(objectCount)
	})
}
