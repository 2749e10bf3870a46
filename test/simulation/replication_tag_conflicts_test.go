package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
)

func (s historyScenario) requireClassTag(site int, id object.VersionID, expected string) {
	s.site.t.Helper()
	if !slices.ContainsFunc(s.listVersions(site, siteKey), func(info object.Info) bool {
		return info.VersionID == id && slices.Equal(info.Tags, []object.Tag{{Key: "class", Value: expected}})
	}) {
		s.site.t.Fatalf("site=%d has versions=%v, expected class=%s for version_id=%s", site, describeVersions(s.listVersions(site, siteKey)), expected, id)
	}
}

// requireConflictCount applies to the comparison before a failback, and to its adoption.
func (s historyScenario) requireConflictCount(expected int64) {
	s.site.t.Helper()
	s.changeMode(s.primary, controlapi.LinkMode{IsPrimary: true, IsDryRun: true})
	compared, adopted := s.site.waitForCounts(s.primary), s.adoptVersions()
	if compared.Conflicting != expected || adopted.Conflicting != expected || adopted.CountDifferences() != expected {
		s.site.t.Fatalf("compared=%+v adopted=%+v, expected only conflict_count=%d", compared, adopted, expected)
	}
}

// acceptDifferences has the steps of a failback that follow its adoption.
func (s historyScenario) acceptDifferences() {
	s.changeMode(s.primary, modePrimary)
	s.changeMode(1-s.primary, modeReplica)
	s.waitForSite(1 - s.primary)
	s.runUntil(time.Minute, func() error {
		status, err := s.fetchLinkStatus(1 - s.primary)
		if err == nil && status.EventCount > 0 {
			err = fmt.Errorf("the former primary has status=%+v, expected an empty queue", status)
		}
		return err
	})
}

func TestFailbackKeepsTheOnlyTagEdit(t *testing.T) {
	for editingSite := range 2 {
		t.Run(fmt.Sprint(editingSite), func(t *testing.T) {
			s := newHistoryScenario(t)
			id := s.addVersion(0)
			s.setClassTag(0, id, "replicated")
			s.waitForSite(1)
			s.switchRoles()
			s.failOver()
			s.setClassTag(editingSite, id, "edited")
			s.requireConflictCount(0)
			s.failBack()
			s.requireClassTag(0, id, "edited")
			s.requireClassTag(1, id, "edited")
		})
	}
}

func TestFailbackReportsTagsThatBothSitesHaveEdited(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(0, id, "former")
	s.site.setLegalHold(id, true)
	s.setClassTag(1, id, "primary")
	for range 2 {
		s.requireConflictCount(1)
		s.requireClassTag(0, id, "former")
		s.requireClassTag(1, id, "primary")
	}
	if lock := s.listVersions(1, siteKey)[0].Lock; lock.LegalHold != object.LegalHoldOn {
		t.Errorf("lock=%+v, expected the legal hold of the former primary", lock)
	}
	s.acceptDifferences()
	s.requireClassTag(0, id, "primary")
	s.site.requireStatus(0, id, "COMPLETED")
}

func TestEqualTagsResolveTheirConflict(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(0, id, "former")
	s.setClassTag(1, id, "primary")
	s.requireConflictCount(1)
	s.setClassTag(1, id, "former")
	s.requireConflictCount(0)
	s.failBack()
	s.requireClassTag(0, id, "former")
}

func TestFailbackReportsTagsAfterManyEditsOfOtherVersions(t *testing.T) {
	s := newHistoryScenario(t)
	ids := make([]object.VersionID, 20)
	for index := range ids {
		ids[index] = s.addVersion(0)
	}
	s.waitForSite(1)
	s.switchRoles()
	s.failOver()
	s.setClassTag(1, ids[len(ids)-1], "keep")
	for _, id := range ids[:len(ids)-1] {
		s.setClassTag(0, id, "scratch")
	}
	s.requireConflictCount(1)
	s.requireClassTag(1, ids[len(ids)-1], "keep")
}

func TestFailbackReportsExpiredVersionThatBothSitesHaveRetagged(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(0, id, "keep")
	s.setClassTag(1, id, "scratch")
	s.expireScratchVersions()
	s.requireConflictCount(1)
	s.requireClassTag(0, id, "keep")
	s.acceptDifferences()
	s.waitForBothSites("expiry")
}

func TestFailbackReportsRetaggedVersionThatHasExpiredAsNoncurrent(t *testing.T) {
	for _, hasTagFilter := range []bool{true, false} {
		t.Run(fmt.Sprint(hasTagFilter), func(t *testing.T) {
			s := newHistoryScenario(t)
			id, current := s.addVersion(0), s.addVersion(0)
			s.setClassTag(0, id, "scratch")
			s.waitForSite(1)
			s.failOver()
			s.setClassTag(0, id, "keep")
			expectedCount := int64(0)
			if hasTagFilter {
				s.setScratchRule(1)
				expectedCount = 1
			} else {
				s.setRule(1, 0, 1)
			}
			s.waitForVersions(1, current)
			s.requireConflictCount(expectedCount)
		})
	}
}

func TestFailbackReportsExpiryMarkerOfOutdatedTags(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.setClassTag(0, id, "scratch")
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(0, id, "keep")
	s.setScratchRule(0)
	s.waitForVersions(1, id, "expiry")
	for range 2 {
		s.requireConflictCount(1)
		s.waitForVersions(0, id)
	}
	s.deleteWrite(1, siteKey, s.listVersions(1, siteKey)[0].VersionID)
	s.failBack()
	s.waitForBothSites(id)
	s.requireClassTag(1, id, "keep")
}

func TestFailbackAdoptsTagsBelowReplicatedExpiryMarker(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.expireAt(0, 1, 0, id, "expiry")
	s.waitForSite(1)
	s.switchRoles()
	s.failOver()
	s.setClassTag(1, id, "keep")
	s.requireConflictCount(0)
	s.requireClassTag(0, id, "keep")
}

func TestRepeatedAdoptionKeepsTagsOfReturnedVersion(t *testing.T) {
	s := newHistoryScenario(t)
	id, newer := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.site.removeVersion(0, newer)
	s.setClassTag(1, id, "keep")
	s.expireAt(1, 0, 1, newer)
	for range 2 {
		s.requireConflictCount(0)
		s.requireClassTag(1, id, "keep")
	}
}

func TestFailbackReportsVersionThatTheFormerPrimaryHasRetaggedAndExpired(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		t.Run(fmt.Sprint(isAccepted), func(t *testing.T) {
			s := newHistoryScenario(t)
			id, current := s.addVersion(0), s.addVersion(0)
			s.waitForSite(1)
			s.failOver()
			s.setClassTag(0, id, "withdrawn")
			s.expireAt(0, 0, 1, current)
			s.adoptVersions()
			s.world.RunFor(time.Minute)
			if status, err := s.fetchLinkStatus(0); err != nil || status.Deferred == nil || !strings.Contains(status.LastError, string(id)) {
				t.Fatalf("status=%+v error=%v, expected a deferred conflict of version_id=%s", status, err, id)
			}
			if isAccepted {
				s.acceptDifferences()
				s.waitForBothSites(id, current)
				return
			}
			s.deleteWrite(1, siteKey, id)
			s.failBack()
			s.waitForBothSites(current)
		})
	}
}
