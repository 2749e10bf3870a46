package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

// A gap discards the event, as the lost appends do here.
func TestBackfillRepeatsLostExpiry(t *testing.T) {
	s := newHistoryScenario(t)
	expired, current := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.site.s.dropRequests("stream.append")
	s.expireAt(0, 0, 1, current)
	s.changeMode(1, modeReplica)
	s.site.requireExtraCount(0)
	s.waitForVersions(1, current)
	// The restore would skip a client's delete.
	s.restoreTrash(1)
	s.changeMode(1, modeReplica)
	s.site.requireExtraCount(1)
	s.waitForVersions(1, expired, current)
}

// Both buckets are in one simulated cluster, so that of site 1 serves as the unrelated one.
func TestFeedBarrierIgnoresEventsOfOtherBuckets(t *testing.T) {
	s := newSiteScenario(t)
	s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.changeMode(0, modeFenced)
	s.changeMode(1, modePrimary)
	flushFeeds := func() error {
		return s.flushFeeds(s.newClients(s.admin).records.NewFeedBarrier(s.getMap().FindBucket(s.sites.buckets[0]).Policy))
	}
	testutil.RequireNoError(t, flushFeeds())
	s.s.dropRequests("stream.append")
	s.writeVersion(s.putVersion, 1, "")
	s.world.RunFor(time.Minute)
	testutil.ExpectFailure(t, "an unqueued event of another bucket fails the barrier of a failback", flushFeeds() != nil)
	s.s.dropRequests()
	s.runUntil(5*time.Minute, flushFeeds)
}

// The replica was emptied for the new link, so no record relates the arriving versions to the unreplicated one in its trash.
func TestRestoreAfterFailbackAndNewLinkKeepsOrder(t *testing.T) {
	s := newHistoryScenario(t)
	oldest := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	s.failOver()
	current := s.addVersion(1)
	s.world.RunFor(5 * time.Second)
	expired := s.addVersion(0)
	s.world.RunFor(5 * time.Second)
	adopted := s.addVersion(0)
	s.expireAt(0, 0, 1, adopted)
	s.failBack()
	s.replaceLink()
	s.waitForBothSites(oldest, adopted, current)
	s.restoreTrash(0)
	s.waitForVersions(0, oldest, adopted, current)
	node := s.hosts[0].node
	node.Run(time.Minute, func() {
		key := catalog.MakeObjectKey(s.sites.buckets[0], siteKey)
		testutil.MustSucceed(s.newUnobservedObjects(s.newClients(node)).Restore(key, true, object.RestoreCondition{}))
	})
	s.waitForVersions(0, oldest, expired, adopted, current)
}
