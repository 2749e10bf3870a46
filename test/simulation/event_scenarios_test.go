package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/stream"
	"ringstore/internal/replication/version"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

// eventScenario is a scenario whose key sends its events to two targets.
type eventScenario struct {
	*scenario
	healthy, limited *receiver
}

const limitedBacklog = 5

func newEventScenario(t *testing.T, settings ...string) eventScenario {
	s := eventScenario{scenario: newScenario(t, ring.Hot, settings...)}
	s.healthy, s.limited = s.addReceiver("healthy", "", unlimitedBacklog), s.addReceiver("limited", "", limitedBacklog)
	s.key = catalog.MakeObjectKey(s.createBucket("notifying", s.makeNotificationDocuments()), "key")
	s.world.RunFor(3 * time.Second)
	return s
}

func (s eventScenario) overwriteRepeatedly(count int) {
	s.runTask(func() {
		for range count {
			s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "")
		}
	})
}

func (s eventScenario) putTwiceAndDelete() {
	s.overwriteRepeatedly(2)
	s.runTask(func() { s.requireCode(s.deleteObject(s.key, ""), "") })
}

func (s eventScenario) crashAllNodes() {
	for _, h := range s.hosts {
		h.killNode()
	}
	s.dropRequests()
	for _, h := range s.hosts {
		h.startNode()
	}
}

func (s eventScenario) requireEventCount(r *receiver, expected int) {
	s.t.Helper()
	if r.eventCount != expected {
		s.t.Errorf("target=%s has event_count=%d, expected %d", r.rule.ID, r.eventCount, expected)
	}
}

func (s eventScenario) waitForExactEvents(expectedCount int) {
	s.t.Helper()
	s.runUntil(deliveryTimeout, s.healthy.checkExactEvents)
	s.requireEventCount(s.healthy, expectedCount)
}

func (s eventScenario) fetchQueueStatus(r *receiver) (status *stream.Status) {
	environment := s.admin.getEnvironment()
	s.admin.Run(time.Minute, func() {
		status = testutil.MustSucceed(stream.FetchStatus(environment, s.newClients(s.admin).records, r.rule.Target))
	})
	return status
}

// waitUntilTombstonesAreReclaimed needs a checkpoint of each partition.
func (s eventScenario) waitUntilTombstonesAreReclaimed() {
	s.runUntil(10*time.Minute, func() error {
		for _, k := range s.disks.keyList {
			if k.chosen != nil && !k.chosen.IsLive() && k.held != [maxDeviceCount]version.Version{} {
				return fmt.Errorf("the tombstone of key=%v is not reclaimed", k.key)
			}
		}
		return nil
	})
}

// A checkpoint during the minute without appends would let the tombstone be reclaimed with its outbox.
func TestUnqueuedEventsOutliveTheirCoordinator(t *testing.T) {
	s := newEventScenario(t)
	s.dropRequests("stream.append")
	s.putTwiceAndDelete()
	s.world.RunFor(time.Minute)
	s.requireEventCount(s.healthy, 0)
	s.crashAllNodes()
	s.waitForExactEvents(3)
}

func TestUnqueuedEventsOutliveTheirBucket(t *testing.T) {
	s := newEventScenario(t)
	s.dropRequests("stream.append")
	s.putTwiceAndDelete()
	s.runTask(func() { s.deleteBucket(s.current.FindBucket(s.key.Bucket())) })
	if bucket := s.getMap().FindBucket(s.key.Bucket()); !bucket.IsFinished() {
		t.Fatalf("state=%v, expected deleted", bucket.State)
	}
	s.world.RunFor(time.Minute)
	s.crashAllNodes()
	s.waitForExactEvents(3)
}

func TestDroppedMinorityProposalHasNoEvent(t *testing.T) {
	s := newEventScenario(t, "node-down-after=1h", "checkpoint-interval=1h")
	s.overwriteRepeatedly(1)
	s.world.RunFor(time.Minute)
	s.dropRequests("register.accept")
	writer := s.startGateway(func(g *gateway) { g.deleteObject(s.key, "") })
	s.world.RunUntil(time.Second, func() bool { return len(s.disks.keys[s.key].proposals) > 0 })
	writer.Kill()
	s.findHost(0).node.Pause()
	s.dropRequests()
	s.runTask(func() {
		for index := range 300 {
			s.requireCode(s.putObject(catalog.MakeObjectKey(s.key.Bucket(), fmt.Sprint(index)), 16, object.PutInput{}), "")
		}
	})
	s.waitForExactEvents(301)
	s.findHost(0).node.Resume()
	s.world.RunFor(5 * time.Second)
	s.runTask(func() { s.requireCode(s.getObject(s.key, "", 0), "") })
	s.waitForExactEvents(301)
}

func TestEventsThatAFullFeederDropsAreFedAgain(t *testing.T) {
	s := newEventScenario(t, "checkpoint-interval=1h")
	for _, h := range s.hosts {
		h.services.Events.MaxPendingCount = 1
	}
	s.dropRequests("stream.append")
	s.putTwiceAndDelete()
	s.dropRequests()
	s.waitForExactEvents(3)
}

func TestHealthyClusterRepeatsNoEventAndKeepsOutboxesSmall(t *testing.T) {
	s := newEventScenario(t)
	s.overwriteRepeatedly(200)
	s.waitForExactEvents(200)
	if outbox, _ := event.SplitValue(s.disks.keys[s.key].chosen.State.Value); len(outbox) > 4096 {
		t.Errorf("outbox_size=%d, expected only the latest events", len(outbox))
	}
	// No collection of a blob rewrites the record of this key, so its outbox outlives the Feeder that has queued it.
	s.key = catalog.MakeObjectKey(s.key.Bucket(), "written-once")
	s.overwriteRepeatedly(1)
	s.world.RunFor(time.Minute)
	s.crashAllNodes()
	s.runUntil(time.Minute, s.checkNodesAreActive)
	s.overwriteRepeatedly(1)
	s.waitForExactEvents(202)
	if s.healthy.duplicateCount > 0 {
		t.Errorf("duplicate_count=%d, expected 0", s.healthy.duplicateCount)
	}
}

func TestWritesThatShareAProposalHaveDistinctSequencers(t *testing.T) {
	s := newEventScenario(t)
	s.runTask(func() {
		sched.ForEach(s.Process, 8, 8, func(int) { s.requireCode(s.putObject(s.key, 16, object.PutInput{}), "") })
	})
	s.waitForExactEvents(8)
}

func TestFullOutboxRefusesOnlyItsKeyUntilTheQueueAnswers(t *testing.T) {
	s := newEventScenario(t)
	s.dropRequests("stream.append")
	acceptedCount := 0
	s.runTask(func() {
		for acceptedCount < 1000 && s.putObject(s.key, 16, object.PutInput{}).code == "" {
			acceptedCount++
		}
		s.requireCode(s.putObject(s.key, 16, object.PutInput{}), object.CodeSlowDown)
		s.requireCode(s.putObject(catalog.MakeObjectKey(s.key.Bucket(), "other"), 16, object.PutInput{}), "")
	})
	s.dropRequests()
	s.waitForExactEvents(acceptedCount + 1)
	s.world.RunFor(10 * time.Second)
	s.overwriteRepeatedly(1)
}

func TestOldestEventsOfAnAbsentTargetBecomeOneGap(t *testing.T) {
	s := newEventScenario(t)
	s.limited.isDown = true
	for range 4 {
		s.putTwiceAndDelete()
		s.waitUntilTombstonesAreReclaimed()
		s.skipTime(24 * time.Hour)
		s.world.RunFor(20 * time.Second)
	}
	s.waitForExactEvents(12)
	status := s.fetchQueueStatus(s.limited)
	if status.EventCount != limitedBacklog || !status.HasGap || status.DelayMilliseconds < (48*time.Hour).Milliseconds() {
		t.Errorf("status=%+v, expected a full backlog of two days and a gap", status)
	}
	s.crashAllNodes()
	s.limited.isDown = false
	s.runUntil(deliveryTimeout, func() error { return cmp.Or(s.limited.checkGapsCoverMissingEvents(), s.checkQueuesAreErased()) })
	gaps, newest := slices.Collect(maps.Values(s.limited.gaps)), slices.Sorted(maps.Keys(s.healthy.events[s.key]))[12-limitedBacklog:]
	if len(gaps) != 1 || gaps[0].EventCount != 12-limitedBacklog || !slices.Equal(slices.Sorted(maps.Keys(s.limited.events[s.key])), newest) {
		t.Errorf("gaps=%+v event_count=%d, expected one gap and the newest %d events", gaps, s.limited.eventCount, limitedBacklog)
	}
	if status := s.fetchQueueStatus(s.limited); *status != (stream.Status{DiscardedCount: 12 - limitedBacklog, IsErased: true}) {
		t.Errorf("status=%+v, expected an empty queue", status)
	}
}

func TestRemovedTargetLosesItsQueue(t *testing.T) {
	s := newEventScenario(t)
	s.limited.isDown = true
	s.putTwiceAndDelete()
	s.applyChange(controlapi.AdminChange{RemoveTarget: "limited"})
	s.putTwiceAndDelete()
	s.waitForExactEvents(6)
	s.runUntil(deliveryTimeout, s.checkQueuesAreErased)
	s.waitUntilTombstonesAreReclaimed()
}

func TestTargetGetsNoEventsOfAFormerTenant(t *testing.T) {
	s := newEventScenario(t)
	s.limited.isDown = true
	s.putTwiceAndDelete()
	s.applyChange(controlapi.AdminChange{
		CreateTenant: &controlapi.TenantCreation{Name: "other", AccessKey: catalog.AccessKey{ID: "other", Secret: "other-secret"}},
	})
	replacement := *s.getMap().FindTargetByName("limited")
	replacement.Tenants = []catalog.TenantID{s.getMap().FindTenantByName("other").ID}
	s.applyChange(controlapi.AdminChange{PutTarget: &replacement})
	s.world.RunFor(time.Second)
	s.limited.isDown = false
	s.putTwiceAndDelete()
	s.waitForExactEvents(6)
	s.runUntil(deliveryTimeout, s.checkQueuesAreErased)
	s.requireEventCount(s.limited, 0)
}

func TestDeleteOnFullDisksHasAnEvent(t *testing.T) {
	s := newEventScenario(t)
	s.overwriteRepeatedly(1)
	for _, h := range s.hosts {
		h.store.SetFull(true)
	}
	s.runTask(func() { s.requireCode(s.deleteObject(s.key, ""), "") })
	s.waitForExactEvents(2)
}

func TestBacklogOnFullDisksDelaysNoCheckpoint(t *testing.T) {
	const concurrency = 64
	s := newEventScenario(t)
	s.healthy.isDown = true
	makeKey := func(index int) catalog.Key { return catalog.MakeObjectKey(s.key.Bucket(), fmt.Sprint("key-", index)) }
	s.runTask(func() {
		sched.ForEach(s.Process, stream.MaxReserveEventCount, concurrency, func(index int) {
			s.requireCode(s.putObject(makeKey(index), 16, object.PutInput{}), "")
		})
	})
	s.world.RunFor(time.Second)
	for _, h := range s.hosts {
		h.store.SetFull(true)
	}
	s.runTask(func() { s.requireCode(s.deleteObject(makeKey(0), ""), "") })
	s.waitUntilTombstonesAreReclaimed()
	s.healthy.isDown = false
	s.world.RunFor(20 * time.Second)
	s.runUntil(deliveryTimeout, s.healthy.checkGapsCoverMissingEvents)
	s.requireEventCount(s.healthy, stream.MaxReserveEventCount)
}

func TestPartitionRebuildCausesAnIncompleteGap(t *testing.T) {
	s := newEventScenario(t)
	s.healthy.isDown = true
	s.putTwiceAndDelete()
	s.waitUntilTombstonesAreReclaimed()
	objectKey := s.key
	s.key = catalog.MakeQueueKey(s.healthy.rule.Target, "h")
	s.destroyDisks(0, 1, 2)
	for position := range 3 {
		s.findHost(position).startNode()
	}
	s.world.RunFor(10 * time.Second)
	rebuilt := s.orderKeyRebuild()
	s.runUntil(time.Minute, s.checkNodesAreActive)
	finished := []controlapi.PartitionEpoch{{Partition: rebuilt.Partition, Epoch: s.getMap().FindLatestRebuildOrder(rebuilt.Partition).Epoch}}
	testutil.MustSucceed(s.cluster.controllers.applyCommand(state.Command{
		Node: s.findHost(0).id, Report: &state.Report{FinishedRebuilds: finished},
	}))
	s.key, s.healthy.isDown = objectKey, false
	s.overwriteRepeatedly(1)
	s.runUntil(deliveryTimeout, func() error {
		if gaps := slices.Collect(maps.Values(s.healthy.gaps)); len(gaps) != 1 || !gaps[0].IsIncomplete || s.healthy.eventCount == 0 {
			return errors.New("the target lacks an incomplete gap, or the event after the rebuild")
		}
		return nil
	})
}
