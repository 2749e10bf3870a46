package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/stream"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (s siteScenario) flushFeeds(barrier *register.FeedBarrier) (err error) {
	s.admin.Run(time.Hour, func() { err = barrier.Flush() })
	return err
}

func (s siteScenario) countQueuedEvents(site int) (eventCount int64) {
	s.admin.Run(time.Minute, func() {
		records, target := s.newClients(s.admin).records, s.getImport(site).Link.Target
		eventCount = testutil.MustSucceed(stream.FetchStatus(s.admin.getEnvironment(), records, target)).EventCount
	})
	return eventCount
}

func (s siteScenario) findCoordinatorNode(records *register.Client) (node rpc.Peer) {
	placement := testutil.MustSucceed(s.getMap().Locate(catalog.MakeObjectKey(s.sites.buckets[0], siteKey)))
	s.admin.Run(time.Minute, func() {
		route := testutil.MustSucceed(records.FindCoordinator(placement.Partition, s.admin.Now().Add(time.Minute)))
		node = s.getMap().DevicePeer(route.Device)
	})
	return node
}

func TestFeedBarrierWaitsForUnqueuedEdit(t *testing.T) {
	for _, fault := range []string{"delayed-append", "crashed-coordinator", "superseded-coordinator"} {
		t.Run(fault, func(t *testing.T) {
			s := newSiteScenario(t)
			id := s.writeVersion(s.putVersion, 0, "")
			s.waitForSite(1)
			records := s.newClients(s.admin).records
			coordinator := s.findCoordinatorNode(records)
			// Without checkpoints, a superseded coordinator learns of its successor only from its own requests.
			isSuperseded := fault == "superseded-coordinator"
			isIsolated := isSuperseded
			s.network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				isLost := method.Name == "stream.append" || method.Name == "register.checkpoint"
				isLost = isLost || isSuperseded && to == coordinator && from.Role != rpc.RoleAdmin && strings.HasPrefix(method.Name, "register.")
				return 0, isLost || isIsolated && (from == coordinator || to == coordinator) && from.Role != rpc.RoleAdmin
			}
			s.setLegalHold(id, true)
			isIsolated = false
			for _, h := range s.hosts {
				if fault == "crashed-coordinator" && rpc.NodePeer(h.id) == coordinator {
					h.killNode()
					h.startNode()
				}
			}
			s.setMode(0, modeFenced)
			if !isSuperseded {
				s.world.RunFor(time.Minute)
			}
			barrier := records.NewFeedBarrier(s.getMap().FindBucket(s.sites.buckets[0]).Policy)
			for range 3 {
				if err := s.flushFeeds(barrier); err != nil {
					t.Log(err)
				} else {
					t.Fatal("Flush has succeeded before the event of the legal hold is queued")
				}
			}
			s.sites.isCut = true
			s.s.dropRequests()
			s.runUntil(5*time.Minute, func() error { return s.flushFeeds(barrier) })
			if s.countQueuedEvents(0) == 0 {
				t.Fatal("event_count=0 after Flush, expected the event of the legal hold")
			}
			s.sites.isCut = false
			s.waitForSite(1)
			s.requireResult("", s.checkSitesAreEqual)
		})
	}
}

// waitForBackfill waits until the run of site 1 is blocked by cause, or is done if that is nil.
func (s siteScenario) waitForBackfill(timeout time.Duration, cause error) {
	isBlocked := cause != nil
	s.runUntil(timeout, func() (err error) {
		s.admin.Run(time.Minute, func() {
			var progress *importer.Progress
			progress, err = importer.FetchProgress(s.admin.getEnvironment(), s.newClients(s.admin).records, s.getMap().FindBucket(s.sites.buckets[1]))
			if err == nil && (progress.IsBlocked != isBlocked || progress.IsDone == isBlocked || (progress.LastError != "") != isBlocked ||
				isBlocked && !strings.Contains(progress.LastError, cause.Error())) {
				err = fmt.Errorf("progress=%+v, expected blocked=%t", progress, isBlocked)
			}
		})
		return err
	})
}

func TestBackfillReportsReplacedOrRefusingSource(t *testing.T) {
	s := newSiteScenario(t)
	for _, cause := range []error{importer.ErrSourceReplaced, importer.ErrSourceRefused} {
		s.sites.listingError = cause
		s.setMode(1, controlapi.LinkMode{})
		s.waitForBackfill(10*time.Second, cause)
		s.sites.listingError = nil
		s.waitForBackfill(10*time.Second, nil)
	}
}

func TestBackfillReportsRefusalAfterItsListing(t *testing.T) {
	s := newSiteScenario(t)
	s.writeVersion(s.putVersion, 0, "")
	s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.sites.afterMetadataRead = func(siteClient) { s.sites.isCut, s.sites.listingError = true, importer.ErrSourceRefused }
	s.setMode(1, controlapi.LinkMode{})
	s.waitForBackfill(time.Minute, importer.ErrSourceRefused)
	s.sites.isCut, s.sites.listingError = false, nil
	s.waitForBackfill(time.Minute, nil)
}
