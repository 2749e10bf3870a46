package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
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

func (s siteScenario) requireExtraCount(expected int64) {
	s.t.Helper()
	if counts := s.waitForCounts(1); counts.Extra != expected || counts.CountDifferences() != expected {
		s.t.Fatalf("counts=%+v, expected only extra_count=%d", counts, expected)
	}
}

func TestBackfillRepeatsLostDeletion(t *testing.T) {
	s := newSiteScenario(t)
	s.writeVersion(s.putVersion, 0, "")
	ids := []object.VersionID{s.writeVersion(s.putVersion, 0, ""), s.writeVersion(s.putMarker, 0, "")}
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	for _, id := range ids {
		s.removeVersion(0, id)
	}
	s.changeMode(1, controlapi.LinkMode{IsDryRun: true})
	s.requireExtraCount(2)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.changeMode(1, modeReplica)
	s.requireExtraCount(2)
	s.applyChange(controlapi.AdminChange{ResumeRemovals: true})
	s.changeMode(1, modeReplica)
	s.requireExtraCount(0)
	s.requireResult("", s.checkSitesAreEqual)
}

func TestBackfillReportsVersionThatNoClientHasDeleted(t *testing.T) {
	s := newSiteScenario(t)
	s.changeMode(1, modePrimary)
	id := s.writeVersion(s.putVersion, 1, "")
	s.changeMode(1, modeReplica)
	s.requireExtraCount(1)
	s.requireStatus(1, id, "PENDING")
}

func TestComparisonIgnoresDeletionInFlight(t *testing.T) {
	s := newSiteScenario(t)
	s.writeVersion(s.putVersion, 0, "")
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	s.removeVersion(0, id)
	isComparing := false
	s.sites.beforeRead = func(siteClient, object.SourceVersion) { isComparing = true }
	s.setMode(1, controlapi.LinkMode{IsDryRun: true})
	s.world.RunUntil(time.Minute, func() bool { return isComparing })
	s.s.dropRequests()
	s.requireExtraCount(0)
}
