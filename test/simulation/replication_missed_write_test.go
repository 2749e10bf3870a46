package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/domain/object"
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

func TestFailbackAppliesExpiryThatTheReplicaHasDeferred(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	retention := object.Retention{Mode: object.Governance, RetainUntil: s.world.Now().Add(time.Hour).UnixMilli()}
	s.runRequest(func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), id, retention, false) })
	s.sites.isCut = true
	s.addWrite(s.putMarker, 0, siteKey)
	s.expireAt(0, 1, 1)
	s.sites.isCut = false
	s.world.RunFor(time.Minute)
	s.failOver()
	s.runRequest(func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), id, object.Retention{}, true) })
	s.failBack()
	s.waitForBothSites()
}

func TestRestoreKeepsOwnMarkerAboveVersionThatAMissedWriteHasReplaced(t *testing.T) {
	for _, isMarkerFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("is_marker_first=", isMarkerFirst), func(t *testing.T) {
			s := newHistoryScenario(t)
			overwritten := s.addVersion(0)
			s.site.setLegalHold(overwritten, true)
			s.waitForSite(1)
			s.failOver()
			if isMarkerFirst {
				s.expireAt(1, 1, 0, overwritten, "expiry")
			}
			s.addVersion(0)
			s.expireAt(0, 1, 1, overwritten, "expiry")
			s.expireAt(1, 1, 0, overwritten, "expiry")
			s.failBack()
			s.restoreTrash(1)
			s.waitForBothSites(overwritten, "expiry")
		})
	}
}

func TestRestoreUndoesExpiryOfVersionThatWasUndeletedAfterAMissedWrite(t *testing.T) {
	s := newHistoryScenario(t)
	undeleted := s.addVersion(0)
	s.site.setLegalHold(undeleted, true)
	s.waitForSite(1)
	s.sites.isCut = true
	s.addVersion(0)
	s.expireAt(0, 1, 1, undeleted, "expiry")
	s.sites.isCut = false
	s.switchRoles()
	s.site.removeVersion(1, s.listVersions(1, siteKey)[0].VersionID)
	s.expireAt(1, 1, 0, undeleted, "expiry")
	s.restoreTrash(1)
	s.waitForVersions(1, undeleted)
}
