package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// The tests of this file reproduce faults that have lost data in other object stores. All checks of the
// random simulation stay active in them.

// scenario is a cluster without random faults, with one unversioned bucket and very short retentions.
type scenario struct {
	*gateway
	t   *testing.T
	key catalog.Key
}

func newScenario(t *testing.T, policy ring.Policy, settings ...string) *scenario {
	return newScenarioAtVersion(t, rpc.SupportedClusterVersion, policy, settings...)
}

func newScenarioAtVersion(t *testing.T, version rpc.ClusterVersion, policy ring.Policy, settings ...string) *scenario {
	t.Parallel()
	simtest.RedirectLog()
	world := sim.NewWorld(1)
	c := newCluster(world, clusterOptions{
		policy: policy, spareNodeCount: 2, partitionCount: 2, timeScale: time.Second, clusterVersion: version,
		settings: append([]string{
			"node-down-after=2s", "repair-after=1s", "checkpoint-interval=1s", "tombstone-retention=0s", "trash-retention=0s", "orphan-age=0s",
		}, settings...),
	})
	t.Cleanup(func() {
		c.history.checkLinearizability()
		if c.violation != nil {
			t.Error(c.violation)
		}
		world.Close()
	})
	return &scenario{c.startGateway(func(*gateway) {}), t, catalog.MakeObjectKey(c.createBucket(plainBucket, nil), "key")}
}

func runForPolicies(t *testing.T, test func(*scenario), settings ...string) {
	for _, policy := range []ring.Policy{ring.Hot, ring.Cold} {
		t.Run(policy.String(), func(t *testing.T) { test(newScenario(t, policy, settings...)) })
	}
}

// findHost returns the host at position in the list of s.key.
func (s *scenario) findHost(position int) *host {
	return s.hosts[testutil.MustSucceed(s.getMap().Locate(s.key)).Current[position]-1]
}

// putObjects writes inline, buffered and streamed objects, and returns their keys.
func (s *scenario) putObjects(prefix string, count int) (keys []catalog.Key) {
	threshold := s.options.getStreamingThreshold()
	s.runTask(func() {
		for index := range count {
			keys = append(keys, catalog.MakeObjectKey(s.key.Bucket(), fmt.Sprint(prefix, index)))
			s.requireCode(s.putObject(keys[index], []int{100, threshold, threshold + 1}[index%3], object.PutInput{}), "")
		}
	})
	return keys
}

// requireETag reads key, which must be absent if expected is "".
func (s *scenario) requireETag(key catalog.Key, expected string) {
	s.runTask(func() {
		if o := s.getObject(key, "", 0); expected == "" {
			s.requireCode(o, object.CodeNoSuchKey)
		} else if o.code != "" || o.found[0].etag != expected {
			s.t.Errorf("expected etag=%s: %v", expected, o)
		}
	})
}

func (s *scenario) destroyDisks(positions ...int) {
	for _, position := range positions {
		s.findHost(position).replaceDisk(nil)
	}
}

func TestColdPutStallsBeforeItsCommit(t *testing.T) {
	for _, test := range []struct {
		name, orphanAge string
		size            int
		isCollected     bool
		expected        object.Code
	}{
		{"streamed_and_collected", "1h", 100_000, true, object.CodeSlowDown},
		{"buffered_and_uploaded_again", "1h", 1000, true, ""},
		{"streamed_and_kept", "2400h", 100_000, false, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScenario(t, ring.Cold, "orphan-age="+test.orphanAge)
			var put *operation
			stalled := s.startGateway(func(g *gateway) { put = g.putObject(s.key, test.size, object.PutInput{}) })
			s.beforeCommit = func() {
				s.beforeCommit = nil
				stalled.Pause()
				stalled.Sleep(time.Millisecond)
			}
			s.world.RunFor(time.Second)
			s.skipTime(72 * time.Hour)
			s.world.RunFor(time.Minute)
			if isCollected := s.Counts["removal.orphan_copy"] > 0; isCollected != test.isCollected {
				t.Fatalf("is_collected=%v, expected %v", isCollected, test.isCollected)
			}
			stalled.Resume()
			s.world.RunUntil(time.Minute, func() bool { return put != nil })
			s.destroyDisks(0, 1)
			if s.requireCode(put, test.expected).code == "" {
				s.requireETag(s.key, put.added.etag)
			} else {
				s.requireETag(s.key, "")
			}
		})
	}
}

func TestRebuildLosesItsSources(t *testing.T) {
	// The rebuild of the blob has two rounds, and each needs 8 reads. Four cuts leave 7 fragments.
	const size = multiExtentSize + 24<<20
	for _, test := range []struct{ readCount, cutCount int }{{3, 1}, {3, 4}, {12, 1}, {12, 4}} {
		t.Run(fmt.Sprintf("%d_sources_after_%d_reads", test.cutCount, test.readCount), func(t *testing.T) {
			s := newScenario(t, ring.Cold)
			var put *operation
			s.runTask(func() { put = s.requireCode(s.putObject(s.key, size, object.PutInput{}), "") })
			s.waitForCollection()
			var cut []*host
			readCount := 0
			s.network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				if method.Name == "blob.read" || method.Name == "blob.read_copies" {
					readCount++
					if readCount > test.readCount && len(cut) < test.cutCount {
						cut = append(cut, s.hosts[to.ID-1])
						s.hosts[to.ID-1].killNode()
						s.network.ResetConnections(to)
					}
				}
				return 0, false
			}
			s.destroyDisks(2)
			s.findHost(2).startNode()
			s.world.RunFor(30 * time.Second)
			if len(cut) != test.cutCount {
				t.Fatalf("cut_count=%d, expected %d", len(cut), test.cutCount)
			}
			for _, h := range cut {
				h.startNode()
			}
			s.waitForCollection()
			// The oracle has compared every stored fragment with the original. This read needs the rebuilt one.
			s.destroyDisks(8, 9, 10, 11)
			s.requireETag(s.key, put.added.etag)
		})
	}
}

func TestCompleteRacesCompleteAbortAndPart(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		const minRoundCount, maxRoundCount = 40, 400
		var keys []catalog.Key
		etags, winners := make([]string, maxRoundCount), map[operationKind]bool{}
		hasAllOutcomes := func() bool { return winners[kindComplete] && winners[kindAbort] && s.Counts["outcome.InvalidPart"] > 0 }
		for round := 0; round < minRoundCount || round < maxRoundCount && !hasAllOutcomes(); round++ {
			keys = append(keys, catalog.MakeObjectKey(s.key.Bucket(), fmt.Sprint("key-", round)))
			winner := kindUploadPart
			for _, o := range s.raceOnUpload(keys[round]) {
				if s.requireCode(o, "", object.CodeNoSuchUpload, object.CodeInvalidPart).code != "" || o.kind == kindUploadPart {
					continue
				}
				if winner != kindUploadPart && winner != o.kind {
					s.t.Errorf("round=%d: both Complete and Abort succeeded", round)
				}
				winner, etags[round] = o.kind, o.added.etag
			}
			winners[winner] = true
		}
		if !hasAllOutcomes() {
			s.t.Errorf("the rounds lack an outcome: winners=%v counts=%v", winners, s.Counts)
		}
		s.waitForCollection()
		for round, key := range keys {
			s.requireETag(key, etags[round])
		}
	})
}

// raceOnUpload returns the outcomes of four concurrent requests through different gateways.
func (s *scenario) raceOnUpload(key catalog.Key) (outcomes []*operation) {
	var original *upload
	s.runTask(func() {
		original = s.createUpload(key)
		s.uploadPart(original, 1, 3000)
		s.uploadPart(original, 2, 100)
	})
	requests := []func(*gateway, *upload) *operation{
		(*gateway).completeUpload, (*gateway).completeUpload, (*gateway).abortUpload,
		func(g *gateway, u *upload) *operation { return g.uploadPart(u, 1, 200) },
	}
	for _, request := range requests {
		s.startGateway(func(g *gateway) {
			g.Sleep(s.world.DrawDuration(20 * time.Millisecond))
			o := request(g, new(*original))
			outcomes = append(outcomes, o)
		})
	}
	if !s.world.RunUntil(time.Minute, func() bool { return len(outcomes) == len(requests) }) {
		s.t.Fatalf("only outcomes=%v returned", outcomes)
	}
	return outcomes
}

func TestCommitTimesOutAndLandsLater(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		for _, size := range []int{100, s.options.getStreamingThreshold() + 1} {
			// Only the coordinator stores the record, while collection sees a blob that no chosen record references.
			s.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				return 0, method.Name == "register.accept"
			}
			var put *operation
			s.runTask(func() {
				put = s.requireCode(s.putObject(s.key, size, object.PutInput{}), object.CodeServiceUnavailable)
			})
			s.world.RunFor(time.Minute)
			s.network.Intercept = nil
			s.waitForCollection()
			if put.chosenAt < put.returnedAt {
				s.t.Fatalf("the write was not chosen after its reply: %v", put)
			}
			s.requireETag(s.key, put.added.etag)
		}
	})
}

func TestHalfOfTheNodesStartLate(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		s.putObjects("settled-", 12)
		s.waitForCollection()
		s.findHost(0).cutPower()
		s.putObjects("on-handoffs-", 12)
		for _, h := range s.hosts {
			h.cutPower()
		}
		s.history.controllers.deposeLeader()
		for index, h := range s.hosts {
			h.startDaemon()
			if index%2 == 0 {
				h.startNode()
			}
		}
		s.world.RunFor(30 * time.Second)
		s.skipTime(72 * time.Hour)
		s.world.RunFor(30 * time.Second)
		for _, h := range s.hosts {
			h.startNode()
		}
		s.checkConvergence(func() error { return nil })
		s.readAllVersions()
		if readCount := s.Counts["operation.get"]; readCount != 24 {
			s.t.Errorf("read_count=%d, expected 24", readCount)
		}
	}, "node-out-after=5s", "max-out-percent=100")
}

func TestNodeIsAwayWhileItsBucketIsDeleted(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		keys := s.putObjects("key-", 12)
		s.waitForCollection()
		absent := s.findHost(0)
		absent.cutPower()
		s.runTask(func() {
			for _, key := range keys {
				s.emptyKey(key)
			}
			if !s.deleteBucket(s.current.FindBucketByName(plainBucket)) {
				s.t.Error("DeleteBucket failed")
			}
		})
		recreated := s.createBucket(plainBucket, nil)
		s.skipTime(30 * 24 * time.Hour)
		s.world.RunFor(20 * time.Second)
		if !slices.ContainsFunc(keys, func(key catalog.Key) bool { return !s.disks.getKey(key).held[absent.device].IsZero() }) {
			s.t.Fatal("the absent node holds no record of the bucket")
		}
		absent.restorePower()
		for _, wait := range []func(){func() { s.runUntil(time.Minute, s.checkNodesAreActive) }, s.waitForCollection} {
			wait()
			if err := s.checkListings(); err != nil {
				s.t.Error(err)
			}
			for _, key := range keys {
				s.requireETag(catalog.MakeObjectKey(recreated, key.Name()), "")
			}
		}
	}, "node-out-after=8760h")
}

func TestDeleteThroughSlowClockFollowsPutThroughFastClock(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		fast, slow := s.startGateway(func(*gateway) {}), s.startGateway(func(*gateway) {})
		fast.ShiftClock(48 * time.Hour)
		slow.ShiftClock(-48 * time.Hour)
		fast.runTask(func() { fast.requireCode(fast.putObject(s.key, 100, object.PutInput{}), "") })
		// The coordinator of the PUT misses the DELETE, so repair must order the two records.
		s.findHost(0).killNode()
		slow.runTask(func() { slow.requireCode(slow.deleteObject(s.key, ""), "") })
		s.findHost(0).startNode()
		s.requireETag(s.key, "")
		s.checkConvergence(func() error { return nil })
		s.skipTime(96 * time.Hour)
		s.world.RunFor(10 * time.Second)
		s.requireETag(s.key, "")
	})
}
