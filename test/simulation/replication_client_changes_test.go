package simulation

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
)

func TestFencedSiteRefusesDeletesAndEdits(t *testing.T) {
	s := newSiteScenario(t)
	id, target := s.writeVersion(s.putVersion, 0, ""), s.makeTarget(0, siteKey)
	s.changeMode(0, modeFenced)
	s.requireResult(object.CodeInvalidBucketState, func() error { return s.deleteVersion(0, siteKey, id) })
	s.requireResult(object.CodeInvalidBucketState, func() error { return s.objects.PutLegalHold(target, id, false) })
}

func TestReplicaRefusesLegalHold(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.requireStatus(1, id, "REPLICA")
	s.requireResult(object.CodeInvalidBucketState, func() error { return s.objects.PutLegalHold(s.makeTarget(1, siteKey), id, true) })
}

func TestDeleteOfUnreplicatedVersionSurvivesFailback(t *testing.T) {
	s := newSiteScenario(t)
	s.changeMode(1, modePrimary)
	deleted := s.writeVersion(s.putVersion, 0, "")
	s.writeVersion(s.putVersion, 0, "")
	s.removeVersion(1, deleted)
	s.rejoinSite()
	s.requireStatus(1, deleted, "absent")
	s.requireStatus(0, deleted, "absent")
	s.requireResult("", s.checkSitesAreEqual)
}

func TestDeletesOfFutureVersionsLeaveReplicationIntact(t *testing.T) {
	for _, areDeletesDelivered := range []bool{false, true} {
		t.Run(fmt.Sprint("are_deletes_delivered=", areDeletesDelivered), func(t *testing.T) {
			s := newSiteScenario(t)
			timestamp := s.world.Now().Add(24 * time.Hour).UnixMicro()
			for index := range int64(machine.MaxRemovedSourceCount + 1) {
				expected := object.Code("")
				if index >= machine.MaxRemovedSourceCount/4 {
					expected = object.CodeInvalidBucketState
				}
				s.requireResult(expected, func() error { return s.deleteVersion(0, siteKey, machine.FormatVersionID(timestamp+index, 1)) })
			}
			if areDeletesDelivered {
				s.waitForSite(1)
			}
			s.requireStatus(1, s.writeVersion(s.putVersion, 0, ""), "REPLICA")
		})
	}
}

// A client that still uses the former primary must not get an acknowledgment for a version that the new one keeps.
func TestFormerPrimaryRefusesDeletes(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.changeMode(1, modePrimary)
	s.rejoinSite()
	s.requireResult(object.CodeInvalidBucketState, func() error { return s.deleteVersion(0, siteKey, id) })
	s.requireStatus(1, id, "REPLICA")
	s.requireResult("", s.checkSitesAreEqual)
}

func TestRepeatedDeleteRemovesVersionThatWasLockedAtReplica(t *testing.T) {
	s := newSiteScenario(t)
	id, target := s.writeVersion(s.putVersion, 0, ""), s.makeTarget(1, siteKey)
	s.waitForSite(1)
	retention := object.Retention{Mode: object.Governance, RetainUntil: s.world.Now().Add(time.Hour).UnixMilli()}
	s.requireResult("", func() error { return s.objects.PutRetention(target, id, retention, false) })
	s.removeVersion(0, id)
	s.requireStatus(1, id, "REPLICA")
	s.requireResult("", func() error { return s.objects.PutRetention(target, id, object.Retention{}, true) })
	s.removeVersion(0, id)
	s.requireStatus(1, id, "absent")
}
