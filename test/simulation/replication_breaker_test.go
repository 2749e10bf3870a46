package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// replicateVersions sets the tenant's hourly limit to removalLimit, and returns versionCount versions that both sites have.
func (s siteScenario) replicateVersions(removalLimit, versionCount int) (ids []object.VersionID) {
	s.applyChange(controlapi.AdminChange{ChangeSettings: []string{
		"trash-retention=1h", "tenant-breaker-percent=0", fmt.Sprint("tenant-breaker-minimum=", removalLimit),
	}})
	for range versionCount {
		ids = append(ids, s.writeVersion(s.putVersion, 0, ""))
	}
	s.waitForSite(1)
	return ids
}

func (s siteScenario) requireReplicaTrash(expectedCount int, expectsTrip bool) {
	s.t.Helper()
	s.world.RunFor(time.Minute)
	m := s.getMap()
	trashedCount, isTripped := len(s.readChosenValue(1).Trash), m.IsTrashFrozen(m.FindBucket(s.sites.buckets[1]))
	if trashedCount != expectedCount || isTripped != expectsTrip {
		s.t.Fatalf("trashed_count=%d tripped=%t, expected %d and %t", trashedCount, isTripped, expectedCount, expectsTrip)
	}
}

func TestMirroredDeletesTripBreaker(t *testing.T) {
	s := newSiteScenario(t)
	ids := s.replicateVersions(3, 6)
	// Neither a repeated DELETE nor a repeated message counts.
	s.sites.isCut = true
	for _, id := range ids[:3] {
		s.removeVersion(0, id)
		s.removeVersion(0, id)
	}
	s.world.RunFor(10 * time.Second)
	s.sites.isCut = false
	s.repeatAllMessages("")
	s.requireReplicaTrash(3, false)
	for _, id := range ids[3:] {
		s.removeVersion(0, id)
	}
	s.requireReplicaTrash(3, true)
	s.applyChange(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{}})
	s.requireReplicaTrash(6, false)
	s.requireResult("", s.checkSitesAreEqual)
}

func TestLockedMirroredDeleteIsRefunded(t *testing.T) {
	s := newSiteScenario(t)
	ids := s.replicateVersions(1, 2)
	retention := object.Retention{Mode: object.Governance, RetainUntil: s.world.Now().Add(time.Hour).UnixMilli()}
	s.requireResult("", func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), ids[1], retention, false) })
	s.removeVersion(0, ids[1])
	s.requireReplicaTrash(0, false)
	s.removeVersion(0, ids[0])
	s.requireReplicaTrash(1, false)
}

// The lock follows the replica's read of the key, so only the commit of the delete finds it.
func TestMirroredDeleteRefusedAtItsCommitIsRefunded(t *testing.T) {
	s, isPermitRequested := newSiteScenario(t), false
	ids := s.replicateVersions(1, 2)
	s.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (delay time.Duration, isDropped bool) {
		if method.Name != "control.request_permit" || isPermitRequested {
			return 0, false
		}
		isPermitRequested = true
		return time.Second / 2, false
	}
	s.sites.isCut = true
	s.removeVersion(0, ids[1])
	s.sites.isCut = false
	if !s.world.RunUntil(time.Minute, func() bool { return isPermitRequested }) {
		t.Fatal("the replica has requested no permit")
	}
	retention := object.Retention{Mode: object.Governance, RetainUntil: s.world.Now().Add(time.Hour).UnixMilli()}
	s.requireResult("", func() error { return s.objects.PutRetention(s.makeTarget(1, siteKey), ids[1], retention, false) })
	s.requireReplicaTrash(0, false)
	s.removeVersion(0, ids[0])
	s.requireReplicaTrash(1, false)
}

func TestMirroredExpiryCountsVersionsButNoMarkers(t *testing.T) {
	s := newSiteScenario(t)
	marker := s.writeVersion(s.putMarker, 0, "")
	ids := s.replicateVersions(1, 2)
	for index, id := range append([]object.VersionID{marker}, ids...) {
		changes := importer.Changes{Link: "link", Protocol: importer.Protocol1, Keys: []importer.KeyChanges{
			{Name: siteKey, Deleted: []importer.Deletion{{ID: id, Time: s.world.Now().UnixMilli(), IsExpiry: true}}},
		}}
		exceedsLimit := index == 2
		var reply []byte
		s.requireResult("", func() (err error) {
			replica, message := s.getMap().FindBucket(s.sites.buckets[1]), testutil.MustSucceed(changes.MarshalMsg(nil))
			reply, err = importer.ApplyChanges(s.getEnvironment(), replica, siteAccessKeyID, message)
			return err
		})
		// The sender repeats only the deletions that the reply lists.
		failedDeletion := msgp.AppendString(msgp.AppendString(msgp.AppendArrayHeader(nil, 2), siteKey), string(id))
		if isListed := bytes.Contains(reply, failedDeletion); isListed != exceedsLimit {
			t.Errorf("reply=%q lists version_id=%s as failed: %t, expected %t", reply, id, isListed, exceedsLimit)
		}
		s.requireReplicaTrash(min(index+1, 2), exceedsLimit)
	}
}
