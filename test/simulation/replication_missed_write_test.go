package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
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

// expireMissedWrite has site 0, which must be cut off, overwrite replaced and expire that write. It returns the marker of that expiry.
func (s historyScenario) expireMissedWrite(replaced object.VersionID) object.VersionID {
	s.site.t.Helper()
	s.site.setLegalHold(replaced, true)
	missed := s.addVersion(0)
	s.expireAt(0, 1, 0, replaced, missed, "expiry")
	marker := s.listVersions(0, siteKey)[0].VersionID
	s.expireAt(0, 0, 1, replaced, "expiry")
	s.site.setLegalHold(replaced, false)
	return marker
}

func TestFailbackReportsExpiryThatMayFollowAnUndelete(t *testing.T) {
	for undeletingSite := range 2 {
		t.Run(fmt.Sprint("undeleting_site=", undeletingSite), func(t *testing.T) {
			s := newHistoryScenario(t)
			undeleted := s.addVersion(0)
			s.waitForSite(1)
			s.failOver()
			s.site.removeVersion(undeletingSite, s.expireMissedWrite(undeleted))
			s.expireAt(0, 1, 1)
			s.requireDeferredAdoption("a client may have undeleted it")
			s.waitForVersions(1, undeleted)
			s.site.removeVersion(1, undeleted)
			s.failBack()
			s.waitForBothSites()
		})
	}
}

func TestFailbackAppliesExpiryThatNoDeleteCanHaveUndone(t *testing.T) {
	s := newHistoryScenario(t)
	older, replaced := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.site.removeVersion(0, older)
	s.site.setLegalHold(replaced, true)
	missed := s.addVersion(0)
	s.site.removeVersion(0, s.addVersion(0))
	s.site.removeVersion(1, s.addVersion(1))
	s.waitForVersions(0, replaced, missed)
	s.expireAt(0, 1, 1, replaced, "expiry")
	s.site.setLegalHold(replaced, false)
	s.expireAt(0, 1, 1)
	s.site.removeVersion(0, s.addVersion(0))
	s.failBack()
	s.waitForBothSites()
}

// The undelete follows the new primary's read of the key, so only the commit of the expiry finds it.
func TestUndeleteDuringAdoptionFencesExpiry(t *testing.T) {
	s, isPermitRequested := newHistoryScenario(t), false
	undeleted := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	marker := s.expireMissedWrite(undeleted)
	s.sites.isCut = false
	s.waitForVersions(1, undeleted, "expiry")
	s.failOver()
	s.expireAt(0, 1, 1)
	s.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (delay time.Duration, isDropped bool) {
		if method.Name != "control.request_permit" || isPermitRequested {
			return 0, false
		}
		isPermitRequested = true
		return time.Second / 2, false
	}
	s.sites.isCut = true
	s.changeMode(0, modeFenced)
	s.changeMode(1, modeAdopting)
	s.sites.isCut = false
	if !s.world.RunUntil(time.Minute, func() bool { return isPermitRequested }) {
		t.Fatal("the new primary has requested no permit")
	}
	s.site.removeVersion(1, marker)
	s.world.RunFor(time.Minute)
	s.failBack()
	s.waitForBothSites(undeleted)
}

// The marker at site 0 has hidden an overwrite, which has expired since. Site 1 then expires the whole key.
func TestFailbackReturnsNoVersionThatIsHiddenAtFormerPrimary(t *testing.T) {
	for _, isMarkerReplicated := range []bool{true, false} {
		t.Run(fmt.Sprint("is_marker_replicated=", isMarkerReplicated), func(t *testing.T) {
			s := newHistoryScenario(t)
			overwritten, expired := s.addVersion(0), s.addVersion(0)
			s.waitForSite(1)
			s.sites.isCut = !isMarkerReplicated
			s.site.setLegalHold(overwritten, true)
			s.expireAt(0, 1, 0, overwritten, expired, "expiry")
			s.expireAt(0, 0, 1, overwritten, "expiry")
			s.site.setLegalHold(overwritten, false)
			s.world.RunFor(siteLifecycleDay)
			s.failOver()
			s.expireAt(1, 1, 1)
			s.failBack()
			s.waitForBothSites()
		})
	}
}

// runWithSuccessors calls test with functions that add a delete marker and a version.
func runWithSuccessors(t *testing.T, test func(s historyScenario, addSuccessor func(site int) object.VersionID)) {
	t.Run("marker", func(t *testing.T) {
		s := newHistoryScenario(t)
		test(s, func(site int) object.VersionID { return s.addWrite(s.putMarker, site, siteKey) })
	})
	t.Run("version", func(t *testing.T) {
		s := newHistoryScenario(t)
		test(s, s.addVersion)
	})
}

// deleteAfterExpiry has a rule of site remove the versions below id, and a client then delete id.
func (s historyScenario) deleteAfterExpiry(site int, id object.VersionID) {
	s.site.t.Helper()
	s.expireAt(site, 0, 1, id)
	s.deleteWrite(site, siteKey, id)
}

func TestFailbackReportsExpiryThatADeleteHasFollowed(t *testing.T) {
	for _, isReplicated := range []bool{true, false} {
		t.Run(fmt.Sprint("is_replicated=", isReplicated), func(t *testing.T) {
			runWithSuccessors(t, func(s historyScenario, addSuccessor func(int) object.VersionID) {
				expected := []object.VersionID{s.addVersion(0)}
				s.waitForSite(1)
				s.sites.isCut = !isReplicated
				deleted := addSuccessor(0)
				if isReplicated {
					expected = append(expected, deleted)
				}
				s.waitForVersions(1, expected...)
				s.failOver()
				s.deleteAfterExpiry(0, deleted)
				s.requireDeferredAdoption(exposureCause)
				s.waitForVersions(1, expected...)
				s.deleteWrite(1, siteKey, expected[0])
				s.failBack()
				s.waitForBothSites()
			})
		})
	}
}

func TestWriteOfNewPrimaryEndsConflictWithExpiry(t *testing.T) {
	s := newHistoryScenario(t)
	expired, deleted := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.deleteAfterExpiry(0, deleted)
	written := s.addVersion(1)
	s.failBack()
	s.waitForBothSites(expired, written)
}

func TestFailbackUndoesNoExpiryThatADeleteAtNewPrimaryHasFollowed(t *testing.T) {
	runWithSuccessors(t, func(s historyScenario, addSuccessor func(int) object.VersionID) {
		s.addVersion(0)
		s.waitForSite(1)
		s.failOver()
		s.deleteAfterExpiry(1, addSuccessor(1))
		s.failBack()
		s.waitForBothSites()
	})
}

func TestAdoptionReportsVersionWhoseExpiryTheReplicaHasDeferred(t *testing.T) {
	s := newHistoryScenario(t)
	deleted := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	s.addWrite(s.putMarker, 0, siteKey)
	s.expireAt(0, 1, 1)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.sites.isCut = false
	s.world.RunFor(time.Minute)
	s.waitForVersions(1, deleted)
	s.requireConflictCount(1)
	s.waitForVersions(0)
	s.applyChange(controlapi.AdminChange{ResumeRemovals: true})
	s.acceptDifferences()
	s.waitForBothSites()
}

func TestAdoptionKeepsMarkerAboveLockedDeletedVersion(t *testing.T) {
	s := newHistoryScenario(t)
	held, marker := s.addVersion(0), s.addWrite(s.putMarker, 0, siteKey)
	s.site.setLegalHold(held, true)
	s.waitForSite(1)
	s.failOver()
	s.site.setLegalHold(held, false)
	s.deleteWrite(0, siteKey, held)
	s.deleteWrite(0, siteKey, marker)
	s.requireDeferredAdoption(string(held))
	s.waitForVersions(1, held, marker)
	s.runRequest(func() error { return s.objects.PutLegalHold(s.makeTarget(1, siteKey), held, false) })
	s.failBack()
	s.waitForBothSites()
}

func TestFailbackUndoesExpiryThatHasFollowedAnUndelete(t *testing.T) {
	s := newHistoryScenario(t)
	undeleted, marker := s.addVersion(0), s.addWrite(s.putMarker, 0, siteKey)
	s.waitForSite(1)
	s.failOver()
	s.deleteWrite(0, siteKey, marker)
	s.expireAt(0, 1, 1)
	s.sites.isCut = false
	s.adoptVersions()
	s.waitForVersions(1, undeleted)
}

// The first failback puts the version below a marker with an earlier date.
func TestFailbackReportsExpiryBelowDeletedMarkerWithEarlierDate(t *testing.T) {
	s := newHistoryScenario(t)
	s.sites.isCut = true
	s.failOver()
	marker := s.addWrite(s.putMarker, 1, siteKey)
	s.world.RunFor(time.Second)
	expired := s.addVersion(0)
	s.failBack()
	s.switchRoles()
	s.waitForBothSites(expired, marker)
	s.failOver()
	s.deleteAfterExpiry(0, marker)
	s.requireDeferredAdoption(exposureCause)
	s.waitForVersions(1, expired, marker)
}

// The old site has expired the first version below its last write, which a client of the new primary has deleted.
func TestAdoptedDeleteExposesNoVersionThatWasCurrentAtNeitherSite(t *testing.T) {
	runWithSuccessors(t, func(s historyScenario, addSuccessor func(int) object.VersionID) {
		expired, deleted, last := s.addVersion(0), addSuccessor(0), s.addVersion(0)
		s.waitForSite(1)
		s.failOver()
		s.deleteWrite(0, siteKey, deleted)
		s.expireAt(0, 0, 1, last)
		s.deleteWrite(1, siteKey, last)
		s.requireDeferredAdoption(hidingCause)
		s.waitForVersions(1, expired, deleted)
		s.failBack()
		s.waitForBothSites()
	})
}
