package simulation

import (
	"errors"
	"fmt"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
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
