package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
)

// historyScenario is a siteScenario whose writes the model orders.
type historyScenario struct {
	*historyModel
	site siteScenario
}

func newHistoryScenario(t *testing.T) historyScenario {
	s := newSiteScenario(t)
	return historyScenario{newHistoryModel(s.siteModel), s}
}

func (s historyScenario) addVersion(site int) object.VersionID {
	return s.addWrite(s.putVersion, site, siteKey)
}

// waitForVersions takes the IDs oldest first, and "expiry" for the marker of one.
func (s historyScenario) waitForVersions(site int, expected ...object.VersionID) {
	s.site.t.Helper()
	s.runUntil(10*siteLifecycleDay, func() error {
		var ids []object.VersionID
		for _, info := range slices.Backward(s.listVersions(site, siteKey)) {
			if info.IsExpiry {
				info.VersionID = "expiry"
			}
			ids = append(ids, info.VersionID)
		}
		if !slices.Equal(ids, expected) {
			return fmt.Errorf("site=%d has versions=%v, expected %v", site, ids, expected)
		}
		return nil
	})
	if s.violation != nil {
		s.site.t.FailNow()
	}
}

func (s historyScenario) waitForBothSites(expected ...object.VersionID) {
	s.site.t.Helper()
	s.waitForVersions(0, expected...)
	s.waitForVersions(1, expected...)
}

// expireAt applies a rule at site until the key has the versions expected there.
func (s historyScenario) expireAt(site int, expirationDayCount, noncurrentDayCount int32, expected ...object.VersionID) {
	s.site.t.Helper()
	s.setRule(site, expirationDayCount, noncurrentDayCount)
	s.waitForVersions(site, expected...)
	s.setRule(site, 0, 0)
}

func TestFailbackDeclinesExpiryOfFormerPrimary(t *testing.T) {
	s := newHistoryScenario(t)
	old := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	written := s.addVersion(1)
	s.expireAt(0, 1, 0, old, "expiry")
	s.failBack()
	s.waitForBothSites(old, written)
	s.restoreTrash(0)
	s.waitForBothSites(old, written)
}

func TestAdoptedVersionLiesAboveExpiryOfNewPrimary(t *testing.T) {
	s := newHistoryScenario(t)
	old := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	unreplicated := s.addVersion(0)
	s.failOver()
	s.expireAt(1, 1, 0, old, "expiry")
	s.failBack()
	s.waitForBothSites(old, "expiry", unreplicated)
}

// One site expires a version as noncurrent, while a client of the other deletes its successor.
func TestFailbackKeepsVersionThatIsCurrentAtEitherSite(t *testing.T) {
	for expiringSite := range 2 {
		t.Run(fmt.Sprint(expiringSite), func(t *testing.T) {
			s := newHistoryScenario(t)
			good, bad := s.addVersion(0), s.addVersion(0)
			s.waitForSite(1)
			s.failOver()
			s.deleteWrite(1-expiringSite, siteKey, bad)
			s.expireAt(expiringSite, 0, 1, bad)
			s.failBack()
			s.waitForBothSites(good)
			// The copy in the trash neither doubles the version, nor outlasts its deletion.
			s.restoreTrash(expiringSite)
			s.waitForBothSites(good)
			current := s.addVersion(1)
			s.deleteWrite(1, siteKey, good)
			s.waitForSite(0)
			s.restoreTrash(expiringSite)
			s.waitForBothSites(current)
		})
	}
}

// A client's DELETE and the version that it hides have both expired at one site before the other has learned of either.
func TestFailbackKeepsDeleteWhoseMarkerHasExpired(t *testing.T) {
	for deletingSite := range 2 {
		t.Run(fmt.Sprint(deletingSite), func(t *testing.T) {
			s := newHistoryScenario(t)
			s.addVersion(0)
			s.waitForSite(1)
			s.failOver()
			s.addWrite(s.putMarker, deletingSite, siteKey)
			s.expireAt(deletingSite, 1, 1)
			s.failBack()
			s.waitForBothSites()
		})
	}
}

func TestAdoptionRevivesNothingBelowExpiredDelete(t *testing.T) {
	s := newHistoryScenario(t)
	s.sites.isCut = true
	s.addVersion(0)
	s.failOver()
	s.addWrite(s.putMarker, 1, siteKey)
	s.expireAt(1, 1, 1)
	s.changeMode(0, modeFenced)
	s.sites.isCut = false
	s.changeMode(1, modeAdopting)
	if counts := (&importModel{gateway: s.gateway, bucket: s.sites.buckets[1]}).waitForRun(); counts.Conflicting != 1 {
		t.Fatalf("counts=%+v, expected one conflict", counts)
	}
	s.waitForVersions(1)
}

func TestFailbackKeepsLaterWritesAboveClockAhead(t *testing.T) {
	s := newHistoryScenario(t)
	s.sites.clockOffsets[0] = 10 * time.Minute
	replicated := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	unreplicated := s.addVersion(0)
	s.failOver()
	written, marker := s.addVersion(1), s.addWrite(s.putMarker, 1, siteKey)
	s.failBack()
	s.waitForBothSites(replicated, unreplicated, written, marker)
	s.deleteWrite(1, siteKey, marker)
	s.deleteWrite(1, siteKey, unreplicated)
	s.waitForBothSites(replicated, written)
}

func TestReplicaKeepsMarkerAboveLockedDeletedVersion(t *testing.T) {
	s := newHistoryScenario(t)
	id, marker := s.addVersion(0), s.addWrite(s.putMarker, 0, siteKey)
	s.waitForSite(1)
	retention := object.Retention{Mode: object.Governance, RetainUntil: s.world.Now().Add(time.Hour).UnixMilli()}
	s.runRequest(func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), id, retention, false) })
	s.expireAt(0, 1, 1)
	s.world.RunFor(time.Minute)
	s.waitForVersions(1, id, marker)
	s.runRequest(func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), id, object.Retention{}, true) })
	s.waitForVersions(1)
}

func TestRestoreUndoesExpiryAtBothSites(t *testing.T) {
	s := newHistoryScenario(t)
	deleted, kept := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.deleteWrite(0, siteKey, deleted)
	s.expireAt(0, 1, 0, kept, "expiry")
	s.waitForBothSites(kept, "expiry")
	s.restoreTrash(0)
	s.restoreTrash(1)
	s.site.repeatAllMessages("")
	s.waitForBothSites(kept)
	s.switchRoles()
	s.waitForBothSites(kept)
}

func TestRestoreAtReplicaSkipsExpiredVersionThatClientHasDeleted(t *testing.T) {
	s := newHistoryScenario(t)
	deleted, expired, current := s.addVersion(0), s.addVersion(0), s.addVersion(0)
	s.expireAt(0, 0, 1, current)
	s.waitForBothSites(current)
	s.deleteWrite(0, siteKey, deleted)
	s.waitForSite(1)
	s.restoreTrash(1)
	s.waitForVersions(1, expired, current)
}

func TestVersionRestoredFromTrashOlderThanLinkHasFailed(t *testing.T) {
	s := newHistoryScenario(t)
	s.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: s.sites.buckets[0], Finishes: true}})
	s.world.RunFor(10 * time.Second)
	expired, current := s.addVersion(0), s.addVersion(0)
	s.expireAt(0, 0, 1, current)
	s.linkSite(0, "link")
	s.world.RunFor(10 * time.Second)
	s.site.requireStatus(0, s.addVersion(0), "COMPLETED")
	s.restoreTrash(0)
	s.site.requireStatus(0, expired, "FAILED")
}

func TestRestoreAfterPurgeAndNewLinkDoublesNoVersion(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.applyChange(controlapi.AdminChange{ChangeSettings: []string{"purge-grace=1s"}})
	selector := &controlapi.PurgeSelector{Bucket: s.sites.buckets[1]}
	s.applyChange(controlapi.AdminChange{OrderPurge: selector})
	s.runUntil(time.Minute, func() error {
		if len(s.site.readChosenValue(1).Trash) == 0 {
			return errors.New("the version is not purged")
		}
		return nil
	})
	s.applyChange(controlapi.AdminChange{CancelPurge: selector})
	s.linkSite(1, "link")
	s.waitForSite(1)
	s.restoreTrash(1)
	s.waitForBothSites(id)
}

// The former primary's write has expired before it was replicated, and counts as replicated afterwards.
func TestExpiredWriteBlocksNoLaterAdoption(t *testing.T) {
	s := newHistoryScenario(t)
	s.failOver()
	s.addWrite(s.putMarker, 0, siteKey)
	s.expireAt(0, 1, 1)
	s.failBack()
	s.sites.isCut = true
	id := s.addVersion(1)
	s.failOver()
	s.failBack()
	s.waitForBothSites(id)
}

func TestMarksOfEarlierLinkAreVoid(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.replaceLink()
	s.waitForBothSites(id)
}

func TestRestoreLeavesMirroredDeletesAndKnowsFailoverDuringTrip(t *testing.T) {
	s := newHistoryScenario(t)
	ids := s.site.replicateVersions(1, 2)
	restoreInMode := func(mode controlapi.LinkMode, expectsAnswerToTrip bool) {
		t.Helper()
		s.changeMode(1, mode)
		s.restoreTrash(1)
		s.waitForVersions(1, ids[1])
		if m := s.getMap(); m.HasFailedOverDuringTrip(m.FindBucket(s.sites.buckets[1])) != expectsAnswerToTrip {
			t.Fatalf("mode=%+v has failed_over_during_trip=%t, expected %t", mode, !expectsAnswerToTrip, expectsAnswerToTrip)
		}
	}
	s.site.removeVersion(0, ids[0])
	s.site.requireReplicaTrash(1, false)
	restoreInMode(modePrimary, false)
	s.changeMode(1, modeReplica)
	s.site.removeVersion(0, ids[1])
	s.site.requireReplicaTrash(1, true)
	restoreInMode(modeReplica, false)
	// A planned switch is no answer to the trip.
	restoreInMode(modePrimary, false)
	s.changeMode(1, modeReplica)
	restoreInMode(controlapi.LinkMode{IsPrimary: true, IsPaused: true, IsFailover: true}, true)
}

func TestRestoreKeepsMirroredDeletesIfRemovalsStopAfterSwitch(t *testing.T) {
	s := newHistoryScenario(t)
	ids := s.site.replicateVersions(1, 3)
	s.site.removeVersion(0, ids[0])
	s.site.requireReplicaTrash(1, false)
	s.switchRoles()
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.world.RunFor(3 * time.Second)
	s.restoreTrash(1)
	s.waitForVersions(1, ids[1:]...)

	// The sites share their tenant, so deletes at the new primary trip its breaker too.
	s.applyChange(controlapi.AdminChange{ResumeRemovals: true})
	s.site.removeVersion(1, ids[1])
	s.site.requireReplicaTrash(1, true)
	s.restoreTrash(1)
	s.waitForVersions(1, ids[2])
}

func TestRestoreAtReplicaKeepsWhatItsRulesExpire(t *testing.T) {
	s := newHistoryScenario(t)
	s.addVersion(0)
	current := s.addVersion(0)
	s.waitForSite(1)
	s.setRule(0, 0, 1)
	s.setRule(1, 0, 1)
	s.waitForBothSites(current)
	s.restoreTrash(0)
	s.restoreTrash(1)
	s.waitForBothSites(current)
}

func TestNoncurrentAgeStartsAfterUndeleteThatArrivesWithOverwrite(t *testing.T) {
	const dayCount = 30
	// 100 versions move the oldest to a page.
	for _, overwriteCount := range []int{1, 100} {
		t.Run(fmt.Sprint(overwriteCount), func(t *testing.T) {
			s := newHistoryScenario(t)
			ids, marker := []object.VersionID{s.addVersion(0)}, s.addWrite(s.putMarker, 0, siteKey)
			s.waitForSite(1)
			s.world.RunFor(20 * siteLifecycleDay)
			s.sites.isCut = true
			s.deleteWrite(0, siteKey, marker)
			dueAt := s.world.Now().Add(dayCount * siteLifecycleDay)
			for range overwriteCount {
				ids = append(ids, s.addVersion(0))
			}
			s.sites.isCut = false
			s.switchRoles()
			s.setRule(1, 0, dayCount)
			s.world.RunFor(dueAt.Sub(s.world.Now()))
			s.waitForBothSites(ids...)
			s.waitForBothSites(ids[overwriteCount])
		})
	}
}

func TestRestoreCountsNoncurrentAgeFromUndelete(t *testing.T) {
	s := newHistoryScenario(t)
	first, marker := s.addVersion(0), s.addWrite(s.putMarker, 0, siteKey)
	s.waitForSite(1)
	s.world.RunFor(20 * siteLifecycleDay)
	s.sites.isCut = true
	s.deleteWrite(0, siteKey, marker)
	second := s.addVersion(0)
	s.sites.isCut = false
	s.switchRoles()
	s.expireAt(1, 0, 1, second)
	s.setRule(1, 0, 15)
	s.restoreTrash(1)
	s.waitForVersions(1, first, second)
}

func TestNoncurrentAgeIgnoresDeclinedMarker(t *testing.T) {
	const dayCount = 30
	s := newHistoryScenario(t)
	first := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.expireAt(0, 1, 0, first, "expiry")
	s.world.RunFor(20 * siteLifecycleDay)
	dueAt, second := s.world.Now().Add(dayCount*siteLifecycleDay), s.addVersion(1)
	s.failBack()
	s.switchRoles()
	s.setRule(0, 0, dayCount)
	s.world.RunFor(dueAt.Sub(s.world.Now()))
	s.waitForBothSites(first, second)
}

func TestFailbackReturnsExpiredVersionThatIsLockedAtFormerPrimary(t *testing.T) {
	s := newHistoryScenario(t)
	held, current := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.site.setLegalHold(held, true)
	s.expireAt(1, 0, 1, current)
	s.failBack()
	s.setRule(1, 0, 1)
	s.world.RunFor(5 * siteLifecycleDay)
	s.waitForBothSites(held, current)
}

func TestAdoptionMakesNoLockedOverwrittenVersionCurrent(t *testing.T) {
	s := newHistoryScenario(t)
	held := s.addVersion(0)
	s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.site.setLegalHold(held, true)
	s.setRule(1, 1, 1)
	s.waitForVersions(1)
	s.changeMode(0, modeFenced)
	s.sites.isCut = false
	s.changeMode(1, modeAdopting)
	if counts := (&importModel{gateway: s.gateway, bucket: s.sites.buckets[1]}).waitForRun(); counts.Conflicting != 1 {
		t.Fatalf("counts=%+v, expected one conflict", counts)
	}
	s.waitForVersions(1)
}

func TestNoncurrentAgeStartsAfterUndeleteAtFormerPrimary(t *testing.T) {
	const dayCount = 30
	s := newHistoryScenario(t)
	first, marker := s.addVersion(0), s.addWrite(s.putMarker, 0, siteKey)
	s.waitForSite(1)
	s.failOver()
	s.deleteWrite(0, siteKey, marker)
	s.world.RunFor(20 * siteLifecycleDay)
	dueAt, second := s.world.Now().Add(dayCount*siteLifecycleDay), s.addVersion(1)
	s.failBack()
	s.setRule(1, 0, dayCount)
	s.world.RunFor(dueAt.Sub(s.world.Now()))
	s.waitForBothSites(first, second)
	s.waitForBothSites(second)
}

func TestReplicaKeepsExpiredVersionAboveLockedOne(t *testing.T) {
	s := newHistoryScenario(t)
	held, current := s.addVersion(0), s.addVersion(0)
	s.site.setLegalHold(held, true)
	s.waitForSite(1)
	s.sites.isCut = true
	s.site.setLegalHold(held, false)
	s.expireAt(0, 1, 1)
	s.sites.isCut = false
	s.world.RunFor(time.Minute)
	s.waitForVersions(1, held, current)
	s.runRequest(func() error { return s.objects.PutLegalHold(s.makeTarget(1, siteKey), held, false) })
	s.waitForVersions(1)
}

// deferDeletionAboveLockedVersion leaves both versions only at the replica, where the older one is locked.
func (s historyScenario) deferDeletionAboveLockedVersion() (held object.VersionID) {
	held, deleted := s.addVersion(0), s.addVersion(0)
	s.site.setLegalHold(held, true)
	s.waitForSite(1)
	s.sites.isCut = true
	s.site.setLegalHold(held, false)
	s.deleteAfterExpiry(0, deleted)
	s.sites.isCut = false
	s.world.RunFor(time.Minute)
	s.waitForVersions(1, held, deleted)
	return held
}

func TestReplicaKeepsDeletedVersionAboveLockedExpiredOne(t *testing.T) {
	s := newHistoryScenario(t)
	held := s.deferDeletionAboveLockedVersion()
	s.runRequest(func() error { return s.objects.PutLegalHold(s.makeTarget(1, siteKey), held, false) })
	s.waitForVersions(1)
}

func TestBackfillKeepsDeletedVersionAboveLockedExpiredOne(t *testing.T) {
	s := newHistoryScenario(t)
	held := s.deferDeletionAboveLockedVersion()
	s.setMode(1, controlapi.LinkMode{})
	s.world.RunFor(time.Minute)
	if current := s.listVersions(1, siteKey)[0].VersionID; current == held {
		t.Fatalf("version_id=%s is current at the replica, although the primary has expired it", held)
	}
	s.runRequest(func() error { return s.objects.PutLegalHold(s.makeTarget(1, siteKey), held, false) })
	s.waitForVersions(1)
}

func TestReplicaKeepsDeletedVersionAboveLockedDeletedOne(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		t.Run(fmt.Sprint("order=", order), func(t *testing.T) {
			s := newHistoryScenario(t)
			ids := []object.VersionID{s.addVersion(0), s.addVersion(0)}
			s.site.setLegalHold(ids[0], true)
			s.waitForSite(1)
			s.sites.isCut = true
			s.site.setLegalHold(ids[0], false)
			for _, index := range order {
				s.deleteWrite(0, siteKey, ids[index])
			}
			s.sites.isCut = false
			s.world.RunFor(time.Minute)
			s.waitForVersions(1, ids...)
			s.setMode(1, controlapi.LinkMode{})
			s.world.RunFor(time.Minute)
			s.waitForVersions(1, ids...)
			s.runRequest(func() error { return s.objects.PutLegalHold(s.makeTarget(1, siteKey), ids[0], false) })
			s.waitForVersions(1)
		})
	}
}
