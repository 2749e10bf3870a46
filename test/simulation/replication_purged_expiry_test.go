package simulation

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/testing/testutil"
)

// Once the trash has lost the version, only the tags at the former primary show that it is due.
func TestFailbackRevivesNothingThatIsDueByTheTagsOfItsSource(t *testing.T) {
	s := newHistoryScenario(t)
	s.setClassTag(0, s.addVersion(0), "scratch")
	s.waitForSite(1)
	s.failOver()
	rule := lifecycle.Rule{ID: "expire", IsEnabled: true, ExpirationDays: 1, NoncurrentDays: 1}
	rule.Filter.Tags = []object.Tag{{Key: "class", Value: "scratch"}}
	document := testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
	bucket := s.getMap().FindBucket(s.sites.buckets[1])
	s.admin.Run(time.Minute, func() {
		testutil.MustSucceed(s.admin.controller.ChangeBucket(controlapi.BucketChange{Configure: &controlapi.BucketConfiguration{
			Bucket: bucket.ID, IfRevision: bucket.Revision, Name: object.LifecycleDocument, Document: document,
		}}))
	})
	s.waitForVersions(1, "expiry")
	s.applyChange(controlapi.AdminChange{ChangeSettings: []string{"trash-retention=1s"}})
	s.runUntil(10*time.Minute, func() error {
		if trashedCount := len(s.site.readChosenValue(1).Trash); trashedCount > 0 {
			return fmt.Errorf("trashed_count=%d, expected 0", trashedCount)
		}
		return nil
	})
	if counts := s.adoptVersions(); counts.Imported != 0 {
		t.Errorf("counts=%+v, expected no imported version", counts)
	}
}
