package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

// adaptOutcome accepts a nil p.
func (p *sitePair) adaptOutcome(outcome register.Outcome) {
	if p == nil || !p.omitsRemovalCauses || outcome.Next == nil || outcome.Next.IsTombstone {
		return
	}
	var value machine.Value
	if value.DecodeState(outcome.Next) != nil || value.ImportMark == nil {
		return
	}
	for index := range value.ImportMark.Removed {
		value.ImportMark.Removed[index].Cause, value.ImportMark.Removed[index].Expiry = 0, 0
	}
	outbox, _ := event.SplitValue(outcome.Next.Value)
	outcome.Next.Value = outbox.Attach(value.EncodeState().Value)
}

func TestFailbackUndoesExpiryOfFourthRelease(t *testing.T) {
	for expiringSite := range 2 {
		t.Run(fmt.Sprint(expiringSite), func(t *testing.T) {
			s := newHistoryScenario(t)
			good, bad := s.addVersion(0), s.addVersion(0)
			s.waitForSite(1)
			s.failOver()
			s.sites.omitsRemovalCauses = true
			s.deleteWrite(1-expiringSite, siteKey, bad)
			s.expireAt(expiringSite, 0, 1, bad)
			s.sites.omitsRemovalCauses = false
			s.failBack()
			s.waitForBothSites(good)
		})
	}
}

func TestFailbackKeepsDeleteWhoseMarkerTheFourthReleaseHasExpired(t *testing.T) {
	s := newHistoryScenario(t)
	s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.sites.omitsRemovalCauses = true
	s.addWrite(s.putMarker, 0, siteKey)
	s.expireAt(0, 1, 1)
	s.sites.omitsRemovalCauses = false
	s.failBack()
	s.waitForBothSites()
}

func TestFailbackReportsRemovalOfUnknownCause(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.sites.omitsRemovalCauses = true
	s.deleteWrite(1, siteKey, id)
	s.sites.omitsRemovalCauses = false
	// An expiry would still be in the trash.
	s.requireConflictCount(0)
	s.applyChange(controlapi.AdminChange{ChangeSettings: []string{"trash-retention=1s"}})
	s.requireConflictCount(1)
	s.waitForVersions(1)
}

// Such a Sender repeats one window until all of it is applied, so the deletion of the version would never follow.
func TestSenderOfBaseProtocolDeletesMarkerBeforeItsVersion(t *testing.T) {
	s := newSiteScenario(t)
	id, marker := s.writeVersion(s.putVersion, 0, ""), s.writeVersion(s.putMarker, 0, "")
	s.waitForSite(1)
	for _, deletedID := range []object.VersionID{marker, id} {
		changes := importer.Changes{Link: "link", Protocol: importer.BaseProtocol, Keys: []importer.KeyChanges{
			{Name: siteKey, Deleted: []importer.Deletion{{ID: deletedID, Time: s.world.Now().UnixMilli()}}},
		}}
		s.requireResult("", func() error {
			return s.repeatMessage(siteMessage{s.sites.buckets[1], testutil.MustSucceed(changes.MarshalMsg(nil))})
		})
	}
	s.requireStatus(1, id, "absent")
}

// A restore at the replica cannot remove a marker from the fourth release, which did not state its origin.
func TestBackfillRemovesMarkerThatThePrimaryHasUndone(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.expireAt(0, 1, 0, id, "expiry")
	s.waitForBothSites(id, "expiry")
	s.restoreTrash(0)
	s.changeMode(1, modeReplica)
	s.site.requireExtraCount(0)
	s.waitForBothSites(id)
}

func TestRestoreProvesRemovalOfMarkerThatHadExpiredToo(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.expireAt(0, 1, 0, id, "expiry")
	marker := s.listVersions(0, siteKey)[0].VersionID
	s.expireAt(0, 1, 1)
	s.restoreTrash(0)
	var err error
	s.runTask(func() { _, err = s.objects.Head(object.GetInput{Target: s.makeTarget(0, siteKey), VersionID: marker}) })
	if failure, found := errors.AsType[*object.Error](err); !found || failure.DeletedAt == 0 || failure.IsExpired {
		t.Fatalf("error=%#v, expected the time of the restore", err)
	}
}

// A gateway of the fourth release passes any reply of a node on to a Sender that discards the failed keys.
func TestNodeGivesSenderOfBaseProtocolNoReplyWithFailedKeys(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.world.RunFor(10 * time.Second)
	changes := importer.Changes{Link: "link", Keys: []importer.KeyChanges{{Name: siteKey, Deleted: []importer.Deletion{{ID: id, Time: 1}}}}}
	var err error
	s.runTask(func() {
		err = s.repeatMessage(siteMessage{s.sites.buckets[1], testutil.MustSucceed(changes.MarshalMsg(nil))})
	})
	// The gateway names the node only for an error of its request.
	if err == nil || !strings.Contains(err.Error(), "node=") || !strings.Contains(err.Error(), "removals are paused") {
		t.Fatalf("error=%v, expected the refusal of a node", err)
	}
}
