package simulation

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// requireDeferredAdoption starts the adoption of site 1, and expects that site 0 keeps a change queued with expectedCause.
func (s historyScenario) requireDeferredAdoption(expectedCause string) {
	s.site.t.Helper()
	s.sites.isCut = false
	s.adoptVersions()
	s.world.RunFor(time.Minute)
	status := testutil.MustSucceed(s.fetchLinkStatus(0))
	if status.Deferred == nil || !strings.Contains(strings.Join(status.Deferred.Causes, "\n"), expectedCause) {
		s.site.t.Fatalf("status=%+v deferred=%+v, expected cause=%q", status, status.Deferred, expectedCause)
	}
}

func TestFailbackReportsCurrentVersionThatAnExpiredWriteHasReplaced(t *testing.T) {
	s := newHistoryScenario(t)
	overwritten := s.addVersion(0)
	s.site.setLegalHold(overwritten, true)
	s.waitForSite(1)
	s.failOver()
	s.addVersion(0)
	s.expireAt(0, 1, 1, overwritten, "expiry")
	s.requireDeferredAdoption("delete or overwrite the key here")
	marker := s.addWrite(s.putMarker, 1, siteKey)
	s.failBack()
	s.waitForBothSites(overwritten, marker)
}

func TestFailbackAppliesNoExpiryToRetaggedVersion(t *testing.T) {
	s := newHistoryScenario(t)
	retagged := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(1, retagged, "keep")
	s.addVersion(0)
	s.expireAt(0, 1, 1)
	s.requireDeferredAdoption("its tags may have changed here")
	s.waitForVersions(1, retagged)
	s.acceptDifferences()
	s.waitForBothSites(retagged)
}

func TestFailbackReportsVersionThatTheDeletesOfAMissedWriteExpose(t *testing.T) {
	s := newHistoryScenario(t)
	exposed, deleted := s.addVersion(0), s.addVersion(0)
	s.site.setLegalHold(exposed, true)
	s.waitForSite(1)
	s.failOver()
	s.addVersion(0)
	s.deleteWrite(0, siteKey, deleted)
	s.expireAt(0, 1, 1, exposed, "expiry")
	s.requireDeferredAdoption("delete or overwrite the key here")
	s.waitForVersions(1, exposed, deleted)
}
