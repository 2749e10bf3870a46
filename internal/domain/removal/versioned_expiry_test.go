package removal_test

import (
	"fmt"
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/testing/testutil"
)

func TestSteadyRuleInVersionedBucketTripsNoBreaker(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("tenant-breaker-minimum=10")
	c.configureBucket(object.VersioningDocument, testutil.MustSucceed(new(object.Configuration).EncodeVersioning(object.VersioningEnabled)))
	rules := []lifecycle.Rule{{ID: "rule", IsEnabled: true, ExpirationDays: 2, NoncurrentDays: 1}}
	c.configureBucket(object.LifecycleDocument, testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{Rules: rules})))
	c.startDaemons()
	day, objectCount := c.Map().Settings.LifecycleDay, 0
	for _, dailyCount := range []int{10, 10, 11, 11, 12, 0, 0, 0, 0, 0, 0, 0} {
		now := c.gateway.Environment.Maps.ClusterTime()
		c.World.RunFor(now.Truncate(day).Add(day + day/4).Sub(now))
		for range dailyCount {
			c.putObject(fmt.Sprint("key", objectCount))
			objectCount++
		}
	}
	requireEqual(c, "is_tripped", c.Map().IsBreakerTripped(1), false)
	requireEqual(c, "removal_count", c.countTrashedVersions(object.ExpireVersion), 3*objectCount)
}
