package simulation

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/removal"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// countLoggedGarbage counts the entries with action on the node of h.
func (s *scenario) countLoggedGarbage(h *host, action removal.Action) (count int) {
	client := removal.Client{Environment: s.admin.getEnvironment(), Node: h.id}
	s.admin.Run(time.Minute, func() {
		for _, entry := range testutil.MustSucceed(client.QueryLog(removal.LogQuery{Action: action, Limit: removal.MaxLogLimit})).Entries {
			if entry.Key == s.key && entry.Blob != [16]byte{} {
				count++
			}
		}
	})
	return count
}

// trashObject deletes s.key, and waits until holder has its copy in the trash.
func (s *scenario) trashObject(holder *host) {
	s.runTask(func() { s.requireCode(s.deleteObject(s.key, ""), "") })
	s.world.RunFor(time.Minute)
	if count := s.countLoggedGarbage(holder, removal.ActionTrashed); count != 1 {
		s.t.Fatalf("trashed_count=%d, expected 1", count)
	}
}

func (s *scenario) endTrashRetention() {
	s.applyChange(controlapi.AdminChange{ChangeSettings: []string{"trash-retention=1s"}})
	s.world.RunFor(time.Minute)
}

func TestRebuildToAnOlderRecordTakesItsCopyOutOfTheTrash(t *testing.T) {
	s := newScenario(t, ring.Cold, "trash-retention=1h", "tombstone-retention=1h", "repair-after=1h")
	s.putCheckpointedObject()
	// The last primary holds a fragment, and does not vote.
	holder, voters := s.findHost(ring.Cold.CopyCount()-1), testutil.MustSucceed(s.getMap().Locate(s.key)).Voters()
	var images []*memstore.Snapshot
	for _, device := range voters {
		images = append(images, s.hosts[device-1].store.Snapshot())
	}
	s.trashObject(holder)
	s.disks.isSuspended = true
	// Repair would put the fragment again, which also takes it out of the trash.
	s.dropRequests("blob.put", "blob.put_copies", "blob.offer")
	for index, device := range voters {
		s.hosts[device-1].cutPower()
		s.hosts[device-1].replaceDisk(images[index])
	}
	for _, device := range voters {
		s.hosts[device-1].restorePower()
	}
	s.world.RunFor(10 * time.Second)
	order := &controlapi.RebuildRequest{Reason: "old disks"}
	for placement := range s.getMap().AllPlacements() {
		order.Partitions = append(order.Partitions, controlapi.PartitionEpoch{Partition: placement.Partition, Epoch: placement.Epoch})
	}
	s.applyChange(controlapi.AdminChange{OrderRebuild: order})
	s.runUntil(time.Minute, s.checkNodesAreActive)
	// The order would otherwise stay open until the repair has ended.
	placement := testutil.MustSucceed(s.getMap().Locate(s.key))
	report := &state.Report{FinishedRebuilds: []controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: placement.Epoch}}}
	testutil.MustSucceed(s.cluster.controllers.applyCommand(state.Command{Node: s.findHost(0).id, Report: report}))
	if s.getMap().FindRebuildOrder(placement) != nil {
		t.Fatal("the rebuild has not finished")
	}
	s.world.RunFor(10 * time.Second)
	s.endTrashRetention()
	restoredCount, freedCount := s.countLoggedGarbage(holder, removal.ActionRestored), s.countLoggedGarbage(holder, removal.ActionRemoved)
	if restoredCount != 1 || freedCount != 0 {
		t.Errorf("restored_count=%d freed_count=%d, expected 1 and 0", restoredCount, freedCount)
	}
}

func TestTrashReadsTheRecordsAgainOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"no restore", "confirmed restore after the trashing", "unconfirmed restore before it"} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, ring.Cold, "trash-retention=1h", "tombstone-retention=1h", "orphan-age=1h")
			s.putCheckpointedObject()
			holder, isRestored := s.findHost(ring.Cold.CopyCount()-1), name != "no restore"
			restore := func() {
				s.restoreWithoutNodeCatalogs(testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode())))
				s.runUntil(time.Minute, s.checkNodesAreActive)
			}
			if name == "unconfirmed restore before it" {
				restore()
			}
			s.trashObject(holder)
			if name == "confirmed restore after the trashing" {
				restore()
				s.applyChange(controlapi.AdminChange{ConfirmBuckets: []catalog.BucketID{s.key.Bucket()}})
			}
			hasProbed := false
			s.network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
				hasProbed = hasProbed || from == rpc.NodePeer(holder.id) && method.Name == "register.probe" &&
					bytes.Contains(testutil.MustSucceed(request.MarshalMsg(nil)), []byte(s.key))
				return 0, false
			}
			s.endTrashRetention()
			if count := s.countLoggedGarbage(holder, removal.ActionRemoved); count != 1 || hasProbed != isRestored {
				t.Errorf("freed_count=%d has_probed=%v, expected 1 and %v", count, hasProbed, isRestored)
			}
		})
	}
}
