package simulation

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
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

func TestHeadOfDividedHistoryUndoesNoExpiry(t *testing.T) {
	s := newHistoryScenario(t)
	s.addVersion(0)
	current := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.expireAt(1, 0, 1, current)
	s.deleteWrite(1, siteKey, current)
	s.adoptVersions()
	var history object.History
	node := s.hosts[0].node
	node.Run(time.Minute, func() {
		key := catalog.MakeObjectKey(s.sites.buckets[0], siteKey)
		history = testutil.MustSucceed(s.newUnobservedObjects(s.newClients(node)).ReadHistory(key))
	})
	changes := importer.Changes{Link: "link", Protocol: importer.Protocol1, Keys: []importer.KeyChanges{
		{Name: siteKey, Versions: history.Versions[:1], LaterWrite: history.Versions[1:]},
	}}
	s.runRequest(func() error {
		return s.repeatMessage(siteMessage{s.sites.buckets[1], testutil.MustSucceed(changes.MarshalMsg(nil))})
	})
	s.waitForVersions(1)
}
