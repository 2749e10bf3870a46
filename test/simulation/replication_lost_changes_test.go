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
	flushFeeds := func(site int) error {
		barrier := s.newClients(s.admin).records.NewFeedBarrier(s.getMap().FindBucket(s.sites.buckets[site]).Policy)
		barrier.Target = s.getImport(site).Link.Target
		return s.flushFeeds(barrier)
	}
	s.s.dropRequests("stream.append")
	deleted := s.writeVersion(s.putVersion, 1, "")
	s.world.RunFor(time.Minute)
	s.runUntil(time.Minute, func() error { return flushFeeds(0) })
	if flushFeeds(1) == nil {
		t.Fatal("the barrier of site=1 has passed, expected it to wait for its event")
	}
	// That write repeats the outbox, from which the next coordinator takes the first event.
	s.removeVersion(1, deleted)
	for _, h := range s.hosts {
		h.killNode()
		h.startNode()
	}
	s.s.dropRequests()
	s.runUntil(5*time.Minute, func() error { return flushFeeds(1) })
	if status, err := s.fetchLinkStatus(1); err != nil || status.EventCount < 2 {
		t.Fatalf("status=%+v error=%v, expected the events of both writes", status, err)
	}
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

func TestBackfillRepeatsLostReleaseOfHold(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.site.setLegalHold(id, true)
	s.waitForSite(1)
	s.site.s.dropRequests("stream.append")
	s.site.setLegalHold(id, false)
	s.changeMode(1, modeReplica)
	if counts := s.site.waitForCounts(1); counts.Updated != 1 || counts.CountDifferences() != 0 {
		t.Fatalf("counts=%+v, expected one update and no difference", counts)
	}
}

func TestOnlyReleaseOfHoldIsUnconfirmed(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	for _, isReleased := range []bool{false, true} {
		s.site.setLegalHold(id, !isReleased)
		retention := object.Retention{Mode: object.Governance, RetainUntil: s.world.Now().Add(time.Hour).UnixMilli()}
		s.runRequest(func() error { return s.objects.PutRetention(s.makeTarget(0, siteKey), id, retention, true) })
		s.runRequest(func() error {
			output, err := s.objects.Head(object.GetInput{Target: s.makeTarget(0, siteKey), VersionID: id})
			if output.HasConfirmedLock == isReleased {
				t.Errorf("has_confirmed_lock=%t with is_released=%t", output.HasConfirmedLock, isReleased)
			}
			return err
		})
	}
}
