package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

func TestReplicaFetchesWhatThePrimaryHasRestored(t *testing.T) {
	s := newHistoryScenario(t)
	replicated := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	marker, unreplicated, current := s.addWrite(s.putMarker, 0, siteKey), s.addVersion(0), s.addVersion(0)
	s.expireAt(0, 0, 1, current)
	s.sites.isCut = false
	s.waitForSite(1)
	s.waitForVersions(1, current)
	s.restoreTrash(0)
	s.changeMode(1, modeReplica)
	s.site.requireExtraCount(0)
	s.site.repeatAllMessages("")
	s.waitForBothSites(replicated, marker, unreplicated, current)
	s.restoreTrash(1)
	s.waitForBothSites(replicated, marker, unreplicated, current)
}

func TestRepeatedMessageRevivesNoExpiredMarker(t *testing.T) {
	s := newHistoryScenario(t)
	s.addWrite(s.putMarker, 0, siteKey)
	current := s.addVersion(0)
	s.waitForSite(1)
	s.expireAt(0, 0, 1, current)
	s.waitForVersions(1, current)
	s.site.repeatAllMessages("")
	s.waitForVersions(1, current)
}

func TestReplicaKeepsMarkerUntilTheVersionBelowItHasArrived(t *testing.T) {
	s := newHistoryScenario(t)
	overwritten := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	denied, marker := s.addVersion(0), s.addWrite(s.putMarker, 0, siteKey)
	s.site.denyVersions(denied)
	s.waitForVersions(1, overwritten, marker)
	s.deleteWrite(0, siteKey, marker)
	s.world.RunFor(siteLifecycleDay)
	s.waitForVersions(1, overwritten, marker)
	s.site.denyVersions()
	s.waitForBothSites(overwritten, denied)
}

func TestRestoreRevivesNoVersionWhoseMarkerHasNeverArrived(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	marker := s.addWrite(s.putMarker, 0, siteKey)
	s.expireAt(0, 1, 1)
	s.sites.isCut = false
	s.waitForSite(1)
	s.restoreTrash(0)
	s.restoreTrash(1)
	s.waitForVersions(1)
	s.changeMode(1, modeReplica)
	s.waitForBothSites(id, marker)
}

func TestDeletionsWaitForMarkerThatHasFailed(t *testing.T) {
	s := newHistoryScenario(t)
	s.addWrite(s.putMarker, 0, siteKey)
	deleted, current := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.site.s.dropRequests("stream.append")
	marker := s.listVersions(0, siteKey)[2].VersionID
	// The replica must read a marker that it knows as expired, and the cut fails that read.
	send := func(key importer.KeyChanges) {
		changes := importer.Changes{Link: "link", Protocol: importer.Protocol1, Keys: []importer.KeyChanges{key}}
		s.runRequest(func() error {
			return s.repeatMessage(siteMessage{s.sites.buckets[1], testutil.MustSucceed(changes.MarshalMsg(nil))})
		})
	}
	listed := object.SourceVersion{ID: marker, IsDeleteMarker: true, ModifiedAt: s.listVersions(0, siteKey)[2].LastModified.UnixMilli()}
	send(importer.KeyChanges{Name: siteKey, Deleted: []importer.Deletion{{ID: marker, Time: 1, IsExpiry: true}}})
	s.sites.isCut = true
	send(importer.KeyChanges{Name: siteKey, Versions: []object.SourceVersion{listed}, Deleted: []importer.Deletion{{ID: deleted, Time: 1}}})
	s.waitForVersions(1, deleted, current)
}

func TestRestoreAtReplicaUndoesExpiryWhoseMarkerHasNeverArrived(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	s.expireAt(0, 1, 1)
	s.sites.isCut = false
	s.waitForSite(1)
	s.restoreTrash(1)
	s.waitForVersions(1, id)
}

func TestRestoreAtReplicaLeavesVersionWhoseSuccessorWasDeleted(t *testing.T) {
	s := newHistoryScenario(t)
	s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	successor := s.addVersion(0)
	s.expireAt(0, 0, 1, successor)
	s.deleteWrite(0, siteKey, successor)
	s.sites.isCut = false
	s.waitForSite(1)
	s.restoreTrash(0)
	s.restoreTrash(1)
	s.waitForBothSites()
}

func TestRestoreAtReplicaKeepsMarkerOfVersionThatHasNeverArrived(t *testing.T) {
	s := newHistoryScenario(t)
	overwritten := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	hidden := s.addVersion(0)
	s.expireAt(0, 1, 0, overwritten, hidden, "expiry")
	s.deleteWrite(0, siteKey, hidden)
	s.sites.isCut = false
	s.waitForSite(1)
	s.restoreTrash(0)
	s.restoreTrash(1)
	s.waitForBothSites(overwritten, "expiry")
}

func TestFailbackUndoesSecondExpiryOfRestoredVersion(t *testing.T) {
	s := newHistoryScenario(t)
	id, current := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.expireAt(0, 0, 1, current)
	s.waitForBothSites(current)
	s.restoreTrash(0)
	s.restoreTrash(1)
	s.switchRoles()
	s.failOver()
	s.expireAt(1, 0, 1, current)
	s.failBack()
	s.waitForBothSites(id, current)
}

func TestDeferredExpiryLeavesItsTagEditUnconfirmed(t *testing.T) {
	s := newHistoryScenario(t)
	id, current := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	s.setClassTag(0, id, "withdrawn")
	s.expireAt(0, 0, 1, current)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.sites.isCut = false
	s.world.RunFor(time.Minute)
	if value := s.site.readChosenValue(0); len(value.ListRetaggedExpiries()) != 1 {
		t.Fatalf("mark=%+v, expected the pending edit of the expired version", value.ImportMark)
	}
	s.applyChange(controlapi.AdminChange{ResumeRemovals: true})
	s.waitForSite(1)
	s.waitForBothSites(current)
}

// expireDuringOutage has a rule of site 0 remove all versions, after write, while site 1 is cut off.
func (s historyScenario) expireDuringOutage(write func()) {
	s.site.t.Helper()
	s.waitForSite(1)
	s.sites.isCut = true
	write()
	s.expireAt(0, 1, 1)
	s.sites.isCut = false
	s.waitForSite(1)
}

func TestMissedMarkerOfAnExpiryBlocksNoLaterRestore(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.expireDuringOutage(func() {})
	s.restoreTrash(0)
	s.restoreTrash(1)
	s.switchRoles()
	s.expireAt(1, 1, 0, id, "expiry")
	s.restoreTrash(1)
	s.waitForVersions(1, id)
}

func TestRestoreLeavesVersionThatALaterMissedWriteHasReplaced(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.expireDuringOutage(func() {})
	var marker object.VersionID
	s.expireDuringOutage(func() { marker = s.addWrite(s.putMarker, 0, siteKey) })
	s.restoreTrash(1)
	s.waitForVersions(1)
	s.restoreTrash(0)
	s.changeMode(1, modeReplica)
	s.waitForBothSites(id, marker)
}

func TestMarkerOfOtherSiteBlocksRestore(t *testing.T) {
	s := newHistoryScenario(t)
	first := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.expireAt(1, 1, 0, first, "expiry")
	s.expireAt(0, 1, 0, first, "expiry")
	s.expireAt(0, 1, 1)
	s.expireAt(1, 1, 1)
	s.failBack()
	s.restoreTrash(0)
	testutil.ExpectFailure(t, "the other site's marker of an expiry counts as a missed write", len(s.listVersions(0, siteKey)) == 0)
}

// Site 0 never gets the expired write of site 1, so its restore would make its own, replaced write current.
func TestFailbackStopsAtWriteBelowAnExpiredUnreplicatedOne(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("is_replaced_write_expired=", isExpired), func(t *testing.T) {
			s := newHistoryScenario(t)
			s.sites.isCut = true
			s.failOver()
			missed := s.addVersion(1)
			s.expireAt(1, 1, 0, missed, "expiry")
			s.expireAt(1, 0, 1, "expiry")
			expected := []object.VersionID{s.addVersion(0), missed}
			if isExpired {
				s.expireAt(0, 1, 1)
				expected = expected[1:]
			}
			s.requireDeferredAdoption("restore the trash here, or overwrite the key")
			s.waitForVersions(1, "expiry")
			s.restoreTrash(1)
			s.failBack()
			s.waitForBothSites(expected...)
			s.restoreTrash(0)
			if current := s.listVersions(0, siteKey)[0].VersionID; current != missed {
				t.Errorf("version_id=%s is current after a restore, expected %s", current, missed)
			}
		})
	}
}

func TestFailbackStopsAtRetaggedVersionThatBothSitesHaveExpired(t *testing.T) {
	for site := range 2 {
		t.Run(fmt.Sprint("retagging_site=", site), func(t *testing.T) {
			s := newHistoryScenario(t)
			retagged, current := s.addVersion(0), s.addVersion(0)
			s.setClassTag(0, retagged, "earlier")
			s.waitForSite(1)
			s.failOver()
			s.setClassTag(site, retagged, "later")
			s.expireAt(0, 0, 1, current)
			s.expireAt(1, 0, 1, current)
			s.adoptVersions()
			if site == 1 {
				s.changeMode(1, modePrimary)
				s.changeMode(0, modeReplica)
			}
			s.world.RunFor(time.Minute)
			if status, err := s.fetchLinkStatus(site); err != nil || status.Deferred == nil ||
				!strings.Contains(status.LastError, string(retagged)) || !strings.Contains(status.LastError, "both sites have expired") {
				t.Fatalf("status=%+v error=%v, expected a deferred conflict of version_id=%s", status, err, retagged)
			}
			s.restoreTrash(site)
			s.world.RunFor(time.Minute)
			s.requireClassTag(site, retagged, "later")
			if site == 1 {
				s.waitForBothSites(retagged, current)
				s.requireClassTag(0, retagged, "later")
			}
		})
	}
}

func (s historyScenario) undeleteAtNewPrimary(scope object.UndeleteScope) {
	node, key := s.hosts[0].node, catalog.MakeObjectKey(s.sites.buckets[1], siteKey)
	node.Run(time.Minute, func() {
		testutil.MustSucceed(s.newUnobservedObjects(s.newClients(node)).Restore(key, true, object.RestoreCondition{Scope: scope}))
	})
}

func TestUndeleteLeavesVersionBelowMissedDelete(t *testing.T) {
	for _, isDeletedByID := range []bool{false, true} {
		t.Run(fmt.Sprint("is_deleted_by_id=", isDeletedByID), func(t *testing.T) {
			s := newHistoryScenario(t)
			id := s.addVersion(0)
			s.expireDuringOutage(func() {
				s.addWrite(s.putMarker, 0, siteKey)
				if isDeletedByID {
					s.deleteWrite(0, siteKey, id)
				}
			})
			s.failOver()
			for _, scope := range []object.UndeleteScope{{}, {Since: 1}, {Since: 1, CurrentID: "other"}} {
				s.undeleteAtNewPrimary(scope)
				s.waitForVersions(1)
			}
			s.undeleteAtNewPrimary(object.UndeleteScope{Since: 1, CurrentID: id})
			s.waitForVersions(1, id)
		})
	}
}

func TestUndeleteLeavesEarlierDeletes(t *testing.T) {
	s := newHistoryScenario(t)
	deleted, kept := s.addVersion(0), s.addVersion(0)
	marker := s.addWrite(s.putMarker, 0, siteKey)
	s.waitForSite(1)
	s.deleteWrite(0, siteKey, deleted)
	s.deleteWrite(0, siteKey, marker)
	s.waitForVersions(1, kept)
	s.world.RunFor(time.Minute)
	since := s.getClusterTime()
	s.world.RunFor(time.Minute)
	s.deleteWrite(0, siteKey, kept)
	s.waitForVersions(1)
	s.failOver()
	s.undeleteAtNewPrimary(object.UndeleteScope{Since: since})
	s.waitForVersions(1, kept)
}
