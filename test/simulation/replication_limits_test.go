package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

func TestFailbackReportsExpiredVersionThatBothSitesHaveRetagged(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(0, id, "keep")
	s.setClassTag(1, id, "scratch")
	s.expireScratchVersions()
	counts := s.adoptVersions()
	testutil.ExpectFailure(t, "a failback neither keeps nor reports an expired version that both sites have retagged",
		counts.Imported == 0 && counts.Conflicting == 0 && counts.Different == 0)
}

func TestFailbackAdoptsTagsAfterManyEditsOfOtherVersions(t *testing.T) {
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
	s.adoptVersions()
	isAdopted := false
	for _, version := range s.listVersions(0, siteKey) {
		isAdopted = isAdopted || slices.Contains(version.Tags, object.Tag{Key: "class", Value: "keep"})
	}
	testutil.ExpectFailure(t, "over 16 edits at the new primary override the only tag edit of another version", !isAdopted)
}

func TestManyVersionsOvertakeAnUnreadableOne(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	failing := s.writeVersion(s.putVersion, 0, "")
	var last object.VersionID
	for range 70 {
		last = s.writeVersion(s.putVersion, 0, "")
	}
	s.sites.readErrors, s.sites.isCut = map[object.VersionID]error{failing: importer.ErrUnreadable}, false
	s.world.RunFor(time.Minute)
	var err error
	s.runTask(func() { _, err = s.objects.Head(object.GetInput{Target: s.makeTarget(1, siteKey), VersionID: last}) })
	testutil.ExpectFailure(t, "readable versions wait behind an unreadable one of their key", err != nil)
}

func TestSingleDeletesLeaveUnreadableVersionReplicable(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	failing := s.writeVersion(s.putVersion, 0, "")
	s.sites.readErrors, s.sites.isCut = map[object.VersionID]error{failing: importer.ErrUnreadable}, false
	for range 300 {
		s.removeVersion(0, s.writeVersion(s.putVersion, 0, ""))
		s.world.RunFor(time.Second)
	}
	s.sites.readErrors = nil
	s.world.RunFor(10 * time.Minute)
	var err error
	s.runTask(func() { _, err = s.objects.Head(object.GetInput{Target: s.makeTarget(1, siteKey), VersionID: failing}) })
	testutil.ExpectFailure(t, "300 single deletes make an unreadable version of their key a conflict", err != nil)
	s.removeVersion(0, failing)
}

func TestFailbackRemovesExpiryMarkerOfOutdatedTags(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.setClassTag(0, id, "scratch")
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(0, id, "keep")
	s.setScratchRule(0)
	s.waitForVersions(1, id, "expiry")
	s.adoptVersions()
	testutil.ExpectFailure(t, "a failback keeps the marker of an expiry by outdated tags", s.listVersions(1, siteKey)[0].IsDeleteMarker)
}

func TestRepeatedAdoptionKeepsTagsOfReturnedVersion(t *testing.T) {
	s := newHistoryScenario(t)
	id, newer := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.site.removeVersion(0, newer)
	s.setClassTag(1, id, "keep")
	s.expireAt(1, 0, 1, newer)
	s.adoptVersions()
	s.adoptVersions()
	testutil.ExpectFailure(t, "a repeated failback reverts the tags of a returned version", len(s.listVersions(1, siteKey)[0].Tags) == 0)
}
