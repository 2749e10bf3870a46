package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/testing/testutil"
)

func (c *testCluster) configureRules(rules ...lifecycle.Rule) {
	c.configureBucket(object.LifecycleDocument, testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{Rules: rules})))
}

func TestTrippedBreakerStopsNoTransition(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("tenant-breaker-minimum=2", "tenant-breaker-percent=0")
	for index := range 2 * removal.VersionBatchSize {
		c.putVersion(makeName(index), 0, object.Attributes{})
	}
	c.putVersion("media", transitionSize, object.Attributes{})
	c.World.RunFor(2 * time.Minute)
	c.configureRules(
		lifecycle.Rule{ID: "expire", IsEnabled: true, Filter: lifecycle.Filter{Prefix: "key"}, ExpirationDays: 1},
		lifecycle.Rule{ID: "archive", IsEnabled: true, Transitions: []lifecycle.Transition{{Class: lifecycle.GlacierIR, Days: 1}}},
	)
	c.startDaemons()
	c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(1) })
	c.waitUntil("the version is cold", func() bool { return c.listVersions("media")[0].StorageClass == lifecycle.GlacierIR })
	requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), 0)
}

func TestOnePassExpiresAllVersionsOfKey(t *testing.T) {
	t.Parallel()
	const versionCount = 1100
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("lifecycle-day=10m")
	c.configureBucket(object.LockDocument, object.EncodeInitialLock())
	for range versionCount {
		c.putVersion(makeName(0), 0, object.Attributes{})
	}
	c.World.RunFor(21 * time.Minute)
	c.configureRules(lifecycle.Rule{ID: "expire", IsEnabled: true, NoncurrentDays: 1})
	c.startDaemons()
	c.World.RunFor(2 * time.Minute)
	requireEqual(c, "version_count", len(c.listVersions(makeName(0))), 1)
}
