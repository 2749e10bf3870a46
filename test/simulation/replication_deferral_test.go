package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/stream"
	"ringstore/internal/testing/testutil"
)

const otherSiteKey = "key-1"

func (m *siteModel) fetchLinkStatus(site int) (status *stream.Status, err error) {
	m.admin.Run(time.Minute, func() {
		status, err = stream.FetchStatus(m.admin.getEnvironment(), m.newClients(m.admin).records, m.getImport(site).Link.Target)
	})
	return status, err
}

// requireDeferral waits until the whole backlog of site 0 is one deferred event, and the status names the key and cause.
func (s siteScenario) requireDeferral(cause string) {
	s.t.Helper()
	s.world.RunFor(time.Minute)
	s.runUntil(time.Minute, func() error {
		status, err := s.fetchLinkStatus(0)
		if err == nil && (status.Deferred == nil || status.Deferred.EventCount != 1 || status.EventCount != 1 ||
			!strings.Contains(status.LastError, siteKey) || !strings.Contains(status.LastError, cause) || status.DelayMilliseconds < 55_000) {
			err = fmt.Errorf("status=%+v, expected one event deferred for a minute with cause=%q", status, cause)
		}
		return err
	})
}

// requireOtherKeyArrives writes another key at site 0.
func (s siteScenario) requireOtherKeyArrives() {
	s.t.Helper()
	s.requireResult("", func() error {
		_, err := s.putVersion(0, otherSiteKey)
		return err
	})
	s.world.RunFor(5 * time.Second)
	s.requireResult("", func() error {
		_, err := s.objects.Head(object.GetInput{Target: s.makeTarget(1, otherSiteKey)})
		return err
	})
}

func TestUnreadableVersionStaysQueuedAndDelaysNothing(t *testing.T) {
	for _, cause := range []error{importer.ErrUnreadable, errSourceUnavailable} {
		t.Run(cause.Error(), func(t *testing.T) {
			s := newSiteScenario(t)
			s.sites.isCut = true
			id := s.writeVersion(s.putVersion, 0, "")
			s.sites.isCut, s.sites.readErrors = false, map[object.VersionID]error{id: cause}
			later := s.writeVersion(s.putVersion, 0, "")
			s.requireOtherKeyArrives()
			s.requireStatus(1, later, "REPLICA")
			s.requireStatus(0, id, "PENDING")
			s.requireDeferral(cause.Error())
			for _, h := range s.hosts {
				h.killNode()
				h.startNode()
			}
			s.requireDeferral(cause.Error())
			s.sites.readErrors = nil
			s.waitForSite(1)
			s.requireStatus(1, id, "REPLICA")
			s.requireStatus(0, id, "COMPLETED")
		})
	}
}

func TestMirroredDeleteFollowsEndOfRetention(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	retention := object.Retention{Mode: object.Compliance, RetainUntil: s.world.Now().Add(3 * time.Minute).UnixMilli()}
	s.requireResult("", func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), id, retention, false) })
	s.removeVersion(0, id)
	s.requireStatus(0, s.writeVersion(s.putVersion, 0, ""), "COMPLETED")
	s.requireDeferral("Object Lock")
	s.waitForSite(1)
	s.requireStatus(1, id, "absent")
}

func TestPausedRemovalsDelayNoNewVersion(t *testing.T) {
	s := newSiteScenario(t)
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.removeVersion(0, id)
	s.requireDeferral("removals are paused")
	s.requireOtherKeyArrives()
}

func TestUnlinkErasesDeferredEvents(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	s.sites.readErrors = map[object.VersionID]error{s.writeVersion(s.putVersion, 0, ""): importer.ErrUnreadable}
	s.sites.isCut = false
	s.requireDeferral("")
	target := s.getImport(0).Link.Target
	s.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: s.sites.buckets[0], Finishes: true}})
	s.world.RunFor(time.Minute)
	s.admin.Run(time.Minute, func() {
		if status, err := stream.FetchStatus(s.admin.getEnvironment(), s.newClients(s.admin).records, target); err != nil || !status.IsErased {
			t.Errorf("status=%+v error=%v, expected an erased queue", status, err)
		}
	})
}

// Such a Sender takes any reply for the arrival of all keys.
func TestSenderBelowProtocol1IsRefused(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	id := s.writeVersion(s.putVersion, 0, "")
	s.sites.isCut, s.sites.readErrors = false, map[object.VersionID]error{id: importer.ErrUnreadable}
	s.requireDeferral("")
	var changes importer.Changes
	message := s.sites.messages[len(s.sites.messages)-1]
	for index := len(s.sites.messages) - 1; len(changes.Keys) == 0; index-- {
		testutil.MustSucceed(changes.UnmarshalMsg(s.sites.messages[index].encoded))
	}
	changes.Protocol = 0
	message.encoded = testutil.MustSucceed(changes.MarshalMsg(nil))
	s.requireResult(object.CodeInvalidBucketState, func() error { return s.repeatMessage(message) })
}

func TestSenderWaitsForOlderSite(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.hasBaseProtocol = true
	id := s.writeVersion(s.putVersion, 0, "")
	s.requireStatus(1, id, "absent")
	if status, err := s.fetchLinkStatus(0); err != nil || status.EventCount != 1 || !strings.Contains(status.LastError, "upgraded") {
		t.Fatalf("status=%+v error=%v, expected one event that waits for the upgrade", status, err)
	}
	s.sites.hasBaseProtocol = false
	s.requireStatus(1, id, "REPLICA")
}

func TestLongTransferIsNotRepeatedWhileItsKeyChanges(t *testing.T) {
	s := newSiteScenario(t)
	s.sites.isCut = true
	id, readCount := s.writeVersion(s.putVersion, 0, ""), 0
	s.sites.beforeRead = func(reader siteClient, version object.SourceVersion) {
		if version.ID == id {
			readCount++
			reader.environment.Runtime.Sleep(70 * time.Second)
		}
	}
	s.sites.isCut = false
	for range 8 {
		s.world.RunFor(10 * time.Second)
		s.writeVersion(s.putVersion, 0, "")
	}
	s.waitForSite(1)
	if readCount != 1 {
		t.Fatalf("read_count=%d, expected 1", readCount)
	}
	s.requireResult("", s.checkSitesAreEqual)
}

// deliverEvent acts as the queue of site 0.
func (s siteScenario) deliverEvent(e event.Event) {
	node := s.hosts[0].node
	node.Run(time.Minute, func() {
		if err := s.sites.newSender(node, s.sites.buckets[0]).DeliverEvents(s.getMap(), []event.Event{e}); err != nil {
			s.t.Error(err)
		}
	})
}

func TestStatusIsPendingUntilEditHasArrived(t *testing.T) {
	s := newSiteScenario(t)
	var ids []object.VersionID
	for range 20 {
		ids = append(ids, s.writeVersion(s.putVersion, 0, ""))
	}
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	s.setLegalHold(ids[0], true)
	s.requireStatus(0, ids[0], "PENDING")
	s.requireStatus(0, ids[1], "COMPLETED")
	// The record cannot list so many edits, and their events are lost.
	for _, id := range ids[1:] {
		s.setLegalHold(id, true)
	}
	s.requireStatus(0, ids[1], "PENDING")
	s.deliverEvent(event.Event{Name: siteKey})
	s.requireStatus(0, ids[1], "COMPLETED")
	s.requireResult("", s.checkSitesAreEqual)
}

// A paused node can repeat events after a failback. The new primary accepts no message.
func TestReplicaDropsOnlyEventsThatItsPrimaryHas(t *testing.T) {
	s := newSiteScenario(t)
	deleted, held := s.writeVersion(s.putVersion, 0, ""), s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	s.removeVersion(0, deleted)
	s.setLegalHold(held, true)
	s.deliverEvent(event.Event{Name: siteKey, Type: event.Deleted, Version: event.Version{ID: string(deleted)}})
	s.changeMode(1, modePrimary)
	s.changeMode(0, modeReplica)
	s.s.dropRequests()
	s.waitForSite(0)
	s.world.RunFor(time.Minute)
	if status, err := s.fetchLinkStatus(0); err != nil || status.EventCount != 0 {
		t.Fatalf("status=%+v error=%v, expected an empty queue", status, err)
	}
	s.changeMode(0, modePrimary)
	s.writeVersion(s.putVersion, 0, "")
	s.changeMode(0, modeReplica)
	s.requireDeferral("the primary lacks")
}
