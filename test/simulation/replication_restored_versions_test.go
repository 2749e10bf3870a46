package simulation

import "testing"

func TestReplicaFetchesWhatThePrimaryHasRestored(t *testing.T) {
	s := newHistoryScenario(t)
	replicated := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	marker, unreplicated, current := s.addWrite(s.putMarker, 0, siteKey), s.addVersion(0), s.addVersion(0)
	s.expireAt(0, 0, 1, current)
	s.sites.isCut = false
	s.waitForSite(1)
	s.waitForVersions(1, current)
	s.restoreTrash(0)
	s.changeMode(1, modeReplica)
	s.site.requireExtraCount(0)
	s.site.repeatAllMessages("")
	s.restoreTrash(1)
	s.waitForBothSites(replicated, marker, unreplicated, current)
}

func TestRepeatedMessageRevivesNoExpiredMarker(t *testing.T) {
	s := newHistoryScenario(t)
	s.addWrite(s.putMarker, 0, siteKey)
	current := s.addVersion(0)
	s.waitForSite(1)
	s.expireAt(0, 0, 1, current)
	s.waitForVersions(1, current)
	s.site.repeatAllMessages("")
	s.waitForVersions(1, current)
}

func TestReplicaKeepsMarkerUntilTheVersionBelowItHasArrived(t *testing.T) {
	s := newHistoryScenario(t)
	overwritten := s.addVersion(0)
	s.waitForSite(1)
	s.sites.isCut = true
	denied, marker := s.addVersion(0), s.addWrite(s.putMarker, 0, siteKey)
	s.site.denyVersions(denied)
	s.waitForVersions(1, overwritten, marker)
	s.deleteWrite(0, siteKey, marker)
	s.world.RunFor(siteLifecycleDay)
	s.waitForVersions(1, overwritten, marker)
	s.site.denyVersions()
	s.waitForBothSites(overwritten, denied)
}
