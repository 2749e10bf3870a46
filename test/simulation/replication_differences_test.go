package simulation

import (
	"testing"
	"time"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

// waitForCounts returns the result of the latest run of site.
func (s siteScenario) waitForCounts(site int) (counts importer.Counts) {
	(&importModel{gateway: s.gateway, bucket: s.sites.buckets[site]}).waitForRun()
	s.admin.Run(time.Minute, func() {
		records, bucket := s.newClients(s.admin).records, s.getMap().FindBucket(s.sites.buckets[site])
		counts = testutil.MustSucceed(importer.FetchProgress(s.admin.getEnvironment(), records, bucket)).Report.Counts
	})
	return counts
}

func TestBackfillReportsVersionWhoseDeletionIsLost(t *testing.T) {
	s := newSiteScenario(t)
	s.writeVersion(s.putVersion, 0, "")
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	s.removeVersion(0, id)
	s.changeMode(1, modeReplica)
	if counts := s.waitForCounts(1); counts.Extra != 1 || counts.CountDifferences() != 1 {
		t.Fatalf("counts=%+v, expected one extra version", counts)
	}
}

func TestBackfillIgnoresChangesInFlight(t *testing.T) {
	s := newSiteScenario(t)
	s.writeVersion(s.putVersion, 0, "")
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	s.removeVersion(0, id)
	isComparing := false
	s.sites.beforeRead = func(siteClient, object.SourceVersion) { isComparing = true }
	s.setMode(1, modeReplica)
	s.world.RunUntil(time.Minute, func() bool { return isComparing })
	s.s.dropRequests()
	if counts := s.waitForCounts(1); counts.CountDifferences() != 0 {
		t.Fatalf("counts=%+v, expected no difference", counts)
	}
}
