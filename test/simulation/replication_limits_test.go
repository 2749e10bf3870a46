package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/domain/event"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
)

func (s siteScenario) writeVersions(count int) (ids []object.VersionID) {
	for range count {
		ids = append(ids, s.writeVersion(s.putVersion, 0, ""))
	}
	return ids
}

// denyVersions also ends a cut between the sites.
func (s siteScenario) denyVersions(ids ...object.VersionID) {
	s.sites.readErrors, s.sites.isCut = map[object.VersionID]error{}, false
	for _, id := range ids {
		s.sites.readErrors[id] = importer.ErrUnreadable
	}
}

func (s siteScenario) waitForArrival(id object.VersionID) {
	s.runTaskUntil(func() error {
		_, err := s.objects.Head(object.GetInput{Target: s.makeTarget(1, siteKey), VersionID: id})
		return err
	})
}

func TestManyVersionsOvertakeAnUnreadableOne(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	ids := s.writeVersions(300)
	s.denyVersions(ids[0])
	s.changeMode(1, modeReplica)
	s.waitForArrival(ids[len(ids)-1])
	s.requireStatus(0, ids[0], "PENDING")
	s.denyVersions()
	s.waitForSite(1)
	s.requireResult("", s.checkSitesAreEqual)
}

func TestOneMessageTriesOnlySomeOfManyUnreadableVersions(t *testing.T) {
	s := newSiteScenario(t)
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	ids, readCount := s.writeVersions(160), 0
	s.denyVersions(slices.Concat(ids[:100], ids[103:159])...)
	s.sites.beforeRead = func(siteClient, object.SourceVersion) { readCount++ }
	node := s.hosts[0].node
	node.Run(time.Minute, func() {
		if s.sites.newSender(node, s.sites.buckets[0]).DeliverEvents(s.getMap(), []event.Event{{Name: siteKey}}) == nil {
			t.Error("the event is delivered, expected its deferral")
		}
	})
	if readCount > 70 {
		t.Errorf("read_count=%d, expected at most 70", readCount)
	}
	s.requireStatus(1, ids[159], "REPLICA")
	s.s.dropRequests()
	s.waitForArrival(ids[100])
}

func TestSingleDeletesLeaveUnreadableVersionReplicable(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	failing := s.writeVersion(s.putVersion, 0, "")
	s.denyVersions(failing)
	for range 300 {
		s.removeVersion(0, s.writeVersion(s.putVersion, 0, ""))
		s.world.RunFor(200 * time.Millisecond)
	}
	s.world.RunFor(10 * time.Second)
	if s.readChosenValue(1).ImportMark.RemovedThrough == 0 {
		t.Fatal("removed_through=0 at the replica, expected over 256 deletes there")
	}
	s.denyVersions()
	s.waitForArrival(failing)
}
