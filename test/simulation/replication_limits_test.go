package simulation

import (
	"testing"
	"time"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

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
