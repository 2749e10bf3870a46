package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/removal"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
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

// countScans counts the pages of records that the first primary reads from now on.
func (c *testCluster) countScans() (pageCount *int) {
	pageCount = new(0)
	first := rpc.NodePeer(c.getNodeID(0))
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.scan" && from == first && to == first {
			*pageCount++
		}
		return 0, false
	}
	return pageCount
}

func TestLifecycleScanReadsOnlyThePrefixesOfItsRules(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("lifecycle-day=10m")
	for _, name := range []string{"a", "a/1", "a/2/x", "a0", "z/1", "zz"} {
		c.putVersion(name, 0, object.Attributes{})
	}
	for index := range 1100 {
		c.putVersion(makeName(index), 0, object.Attributes{})
	}
	c.startDaemons()
	c.World.RunFor(21 * time.Minute)
	makeRule := func(prefix string, isEnabled bool) lifecycle.Rule {
		return lifecycle.Rule{ID: "rule-" + prefix, IsEnabled: isEnabled, Filter: lifecycle.Filter{Prefix: prefix}, ExpirationDays: 1}
	}
	pageCount := c.countScans()
	c.configureRules(makeRule("z/", true), makeRule("a/2", true), makeRule("a/", true), makeRule("key", false))
	c.World.RunFor(time.Minute)
	requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), 3)
	requireEqual(c, "page_count", *pageCount, 2)

	c.configureBucket("tagging", []byte("unrelated"))
	c.World.RunFor(time.Minute)
	requireEqual(c, "page_count after an unrelated change", *pageCount, 2)

	c.configureRules(makeRule("zz", true))
	c.World.RunFor(time.Minute)
	requireEqual(c, "expired_count after a new rule", c.countTrashedVersions(object.ExpireVersion), 4)
	requireEqual(c, "page_count after a new rule", *pageCount, 3)
}

func TestScheduledExpiryIsSpreadAndDelaysNoNewRule(t *testing.T) {
	t.Parallel()
	const objectCount, day = 1000, 4 * time.Hour
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("lifecycle-day="+day.String(), "checkpoint-interval=1m")
	c.putVersion("old", 0, object.Attributes{})
	for index := range objectCount {
		c.putVersion(makeName(index), 0, object.Attributes{})
	}
	rule := lifecycle.Rule{ID: "rule", IsEnabled: true, Filter: lifecycle.Filter{Prefix: "key"}, ExpirationDays: 1}
	c.configureRules(rule)
	c.World.RunFor(2*day + time.Minute)
	// A restart leaves the first pass to the planner of the scheduled ones.
	c.restartNode(c.getNodeID(0))
	c.startDaemons()
	c.waitUntil("the pass has begun", func() bool { return c.countTrashedVersions(object.ExpireVersion) > 0 })
	c.World.RunFor(time.Minute)
	requireEqual(c, "expired_count", c.countTrashedVersions(object.ExpireVersion), removal.VersionBatchSize)
	// Each batch of 256 is followed by a wait of 166 s.
	c.World.RunFor(3 * time.Minute)
	requireEqual(c, "expired_count after a wait", c.countTrashedVersions(object.ExpireVersion), 2*removal.VersionBatchSize)

	rule.Filter.Prefix = ""
	c.configureRules(rule)
	c.World.RunFor(20 * time.Second)
	requireEqual(c, "expired_count after a new rule", c.countTrashedVersions(object.ExpireVersion), objectCount+1)
}
