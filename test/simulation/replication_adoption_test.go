package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/testing/testutil"
)

func (s historyScenario) setClassTag(site int, id object.VersionID, value string) {
	s.runRequest(func() error {
		_, err := s.objects.PutTags(s.makeTarget(site, siteKey), id, []object.Tag{{Key: "class", Value: value}})
		return err
	})
}

// adoptVersions runs the adoption of a failback at the primary, and returns its result.
func (s historyScenario) adoptVersions() importer.Counts {
	s.changeMode(1-s.primary, modeFenced)
	s.changeMode(s.primary, modeAdopting)
	return s.site.waitForCounts(s.primary)
}

// expireScratchVersions waits until a rule of site 1 on the tag class=scratch has removed the only version.
func (s historyScenario) expireScratchVersions() {
	s.setScratchRule(1)
	s.waitForVersions(1, "expiry")
}

func (s historyScenario) setScratchRule(noncurrentDayCount int32) {
	bucket, filter := s.getMap().FindBucket(s.sites.buckets[1]), lifecycle.Filter{Tags: []object.Tag{{Key: "class", Value: "scratch"}}}
	change := &controlapi.BucketConfiguration{Bucket: bucket.ID, IfRevision: bucket.Revision, Name: object.LifecycleDocument}
	change.Document = testutil.MustSucceed(object.EncodeLifecycle(&lifecycle.Configuration{Rules: []lifecycle.Rule{
		{ID: "expire", IsEnabled: true, Filter: filter, ExpirationDays: 1, NoncurrentDays: noncurrentDayCount},
	}}))
	s.admin.Run(time.Minute, func() {
		testutil.MustSucceed(s.admin.controller.ChangeBucket(controlapi.BucketChange{Configure: change}))
	})
}

func TestFailbackKeepsVersionThatOnlyTheFormerPrimaryHasRestored(t *testing.T) {
	s := newHistoryScenario(t)
	expired, current := s.addVersion(0), s.addVersion(0)
	s.waitForSite(1)
	s.expireAt(0, 0, 1, current)
	s.waitForBothSites(current)
	s.restoreTrash(0)
	s.failOver()
	if counts := s.adoptVersions(); counts.Conflicting != 1 {
		t.Errorf("counts=%+v, expected one conflict", counts)
	}
	s.changeMode(1, modePrimary)
	s.changeMode(0, modeReplica)
	s.site.waitForCounts(0)
	s.waitForVersions(0, expired, current)
}

func TestFailbackAdoptsRestoredVersionThatHasNeverArrived(t *testing.T) {
	s := newHistoryScenario(t)
	s.sites.isCut = true
	expired, current := s.addVersion(0), s.addVersion(0)
	s.expireAt(0, 0, 1, current)
	s.sites.isCut = false
	s.waitForSite(1)
	s.restoreTrash(0)
	s.failOver()
	s.failBack()
	s.waitForBothSites(expired, current)
}

func TestFailbackRevivesNothingThatIsDueByItsTags(t *testing.T) {
	for taggingSite := range 2 {
		t.Run(fmt.Sprint(taggingSite), func(t *testing.T) {
			s := newHistoryScenario(t)
			id := s.addVersion(0)
			if taggingSite == 0 {
				s.setClassTag(0, id, "scratch")
			}
			s.waitForSite(1)
			s.failOver()
			s.setClassTag(1, id, "scratch")
			s.expireScratchVersions()
			if counts := s.adoptVersions(); counts.Imported != 0 {
				t.Errorf("counts=%+v, expected no imported version", counts)
			}
		})
	}
}

func TestOutageLetsNoNewerVersionsOvertakeOneForGood(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	first := s.writeVersion(s.putVersion, 0, "")
	for range 250 {
		s.writeVersion(s.putVersion, 0, "")
	}
	failureCount := 0
	s.sites.beforeRead = func(_ siteClient, version object.SourceVersion) {
		s.sites.readErrors = nil
		if version.ID == first && failureCount < 2 {
			s.sites.readErrors, failureCount = map[object.VersionID]error{first: errSourceUnavailable}, failureCount+1
		}
	}
	s.sites.isCut = false
	s.waitForSite(1)
	s.requireStatus(1, first, "REPLICA")
}

func TestFailbackKeepsExpiredVersionThatTheFormerPrimaryHasRetagged(t *testing.T) {
	for _, isEditQueued := range []bool{false, true} {
		t.Run(fmt.Sprint("is_edit_queued=", isEditQueued), func(t *testing.T) {
			s := newHistoryScenario(t)
			id := s.addVersion(0)
			s.setClassTag(0, id, "scratch")
			s.waitForSite(1)
			s.failOver()
			if !isEditQueued {
				s.site.s.dropRequests("stream.append")
			}
			s.setClassTag(0, id, "keep")
			s.expireScratchVersions()
			counts := s.adoptVersions()
			adoptedCount := counts.Imported
			if isEditQueued {
				// The queued change of the tags may bring the version before the run does.
				adoptedCount += counts.Unchanged
			}
			if adoptedCount != 1 || counts.CountDifferences() != 0 {
				t.Errorf("counts=%+v, expected one adopted version and no difference", counts)
			}
			s.waitForVersions(1, "expiry", id)
			s.requireClassTag(1, id, "keep")
		})
	}
}

func TestFailbackReportsExpiredVersionWhoseEditedTagsHaveLeftTheTrash(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.failOver()
	s.setClassTag(1, id, "scratch")
	s.applyChange(controlapi.AdminChange{ChangeSettings: []string{"trash-retention=1s"}})
	s.expireScratchVersions()
	s.runUntil(time.Hour, func() error {
		if value := s.site.readChosenValue(1); value.HasTrash() {
			return fmt.Errorf("site=1 has trash=%v, expected none", value.Trash)
		}
		return nil
	})
	if counts := s.adoptVersions(); counts.Imported != 0 || counts.Conflicting != 1 {
		t.Errorf("counts=%+v, expected only one conflict", counts)
	}
}

func TestFailbackAdoptsTagsAfterLockEditAtThePrimary(t *testing.T) {
	s := newHistoryScenario(t)
	id := s.addVersion(0)
	s.waitForSite(1)
	s.switchRoles()
	s.failOver()
	s.setClassTag(1, id, "keep")
	s.site.setLegalHold(id, true)
	s.adoptVersions()
	if tags := s.listVersions(0, siteKey)[0].Tags; len(tags) != 1 || tags[0].Value != "keep" {
		t.Errorf("tags=%v, expected class=keep", tags)
	}
}

func TestLaterMessageOfLongHistoryOvertakesFailedVersion(t *testing.T) {
	const versionsPerMessage = 2048
	s := newSiteScenario(t)
	s.sites.isCut = true
	ids := make([]object.VersionID, versionsPerMessage+20)
	for index := range ids {
		ids[index] = s.writeVersion(s.putVersion, 0, "")
	}
	failing, last := ids[versionsPerMessage-1], ids[len(ids)-1]
	s.sites.readErrors, s.sites.isCut = map[object.VersionID]error{failing: importer.ErrUnreadable}, false
	s.runUntil(time.Hour, func() error {
		var err error
		s.runTask(func() {
			_, err = s.objects.Head(object.GetInput{Target: s.makeTarget(1, siteKey), VersionID: last})
		})
		return err
	})
	s.sites.readErrors = nil
	s.waitForSite(1)
	s.requireStatus(1, failing, "REPLICA")
}

func (s siteScenario) setLargeTags(id object.VersionID) {
	tags := make([]object.Tag, 10)
	for index := range tags {
		tags[index] = object.Tag{Key: fmt.Sprint(index), Value: strings.Repeat("v", 256)}
	}
	s.requireResult("", func() error {
		_, err := s.objects.PutTags(s.makeTarget(0, siteKey), id, tags)
		return err
	})
}

func TestLaterTagEditsLeaveSpaceForFailedVersion(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	failing, ids := s.writeVersion(s.putVersion, 0, ""), make([]object.VersionID, 60)
	for index := range ids {
		ids[index] = s.writeVersion(s.putVersion, 0, "")
	}
	s.sites.readErrors, s.sites.isCut = map[object.VersionID]error{failing: importer.ErrUnreadable}, false
	s.world.RunFor(time.Minute)
	s.requireStatus(1, ids[len(ids)-1], "REPLICA")
	for _, id := range ids {
		s.setLargeTags(id)
	}
	s.world.RunFor(5 * time.Minute)
	s.sites.readErrors = nil
	s.waitForSite(1)
	s.requireStatus(1, failing, "REPLICA")
}

func TestVersionsWithLargeTagsLeaveSpaceForFailedVersion(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	failing := s.writeVersion(s.putVersion, 0, "")
	var last object.VersionID
	for range 40 {
		last = s.writeVersion(s.putVersion, 0, "")
		s.setLargeTags(last)
	}
	s.sites.readErrors, s.sites.isCut = map[object.VersionID]error{failing: importer.ErrUnreadable}, false
	s.world.RunFor(time.Minute)
	s.requireStatus(1, last, "REPLICA")
	s.sites.readErrors = nil
	s.waitForSite(1)
	s.requireStatus(1, failing, "REPLICA")
}
