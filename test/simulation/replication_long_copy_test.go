package simulation

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/domain/object"
)

// The ID of the copy is older than that of the version below it.
func TestRelocatedCopyIsCurrentAtBothSites(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		t.Run(fmt.Sprint("is_cut=", isCut), func(t *testing.T) {
			s := newSiteScenario(t)
			s.sites.isCut = isCut
			first, target := s.writeVersion(s.putVersion, 0, ""), s.makeTarget(0, siteKey)
			input := object.CopyInput{Target: target, Source: object.CopySource{Target: target, VersionID: first}, Reservation: &object.VersionReservation{}}
			var id object.VersionID
			s.runTask(func() { id, _ = s.objects.ReserveVersionID(&input) })
			s.world.RunFor(5 * time.Second)
			s.writeVersion(s.putVersion, 0, "")
			s.world.RunFor(30 * time.Second)
			s.requireResult("", func() error { _, err := s.objects.Copy(input); return err })
			s.sites.isCut = false
			s.runTaskUntil(s.checkSitesAreEqual)
			var current object.GetOutput
			s.requireResult("", func() (err error) {
				current, err = s.objects.Head(object.GetInput{Target: s.makeTarget(1, siteKey)})
				return err
			})
			if current.VersionID != id {
				t.Fatalf("current_id=%s, expected %s", current.VersionID, id)
			}
			s.requireStatus(0, id, "COMPLETED")
			s.setLegalHold(id, true)
			s.setLegalHold(id, false)
			s.removeVersion(0, id)
			s.requireStatus(1, id, "absent")
			s.runTaskUntil(s.checkSitesAreEqual)
		})
	}
}
