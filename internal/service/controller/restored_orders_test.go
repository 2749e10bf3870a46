package controller

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/hashicorp/raft"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// encodeRestoreWithOpenOrder returns the Command.Restore of release b0d198e for backup with an added rebuild order.
func encodeRestoreWithOpenOrder(t *testing.T, backup []byte) []byte {
	s := testutil.MustSucceed(state.Decode(backup))
	placement := s.Map().Rings[ring.Hot].Placement(0)
	_, _, err := s.Apply(&state.Command{Administer: &controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{
		Partitions: []controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: placement.Epoch}}, Reason: "test",
	}}})
	testutil.RequireNoError(t, err)
	openOrders := s.Map().RebuildOrders
	encoded := testutil.MustSucceed(state.PrepareRestore(s, s.Map()))
	// An encoded state ends with its catalog and a checksum.
	snapshot := s.Map().Snapshot()
	encoded = encoded[:len(encoded)-len(snapshot.Append(nil))-crc32.Size]
	snapshot.RebuildOrders = openOrders
	encoded = snapshot.Append(encoded)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// startWithRestoredOrder returns a controller whose log ends with the restore of encodeRestoreWithOpenOrder.
func startWithRestoredOrder(t *testing.T, supportedVersion rpc.ClusterVersion) *testCluster {
	c, backup, _ := startUpgradedEmptyController(t)
	// This waits for a leader, whose first entry has the term of the restore.
	c.connectOutdatedGateway().Close()
	c.stopControllers(1)
	store := openStore(c.makeOptions(1))
	var last raft.Log
	testutil.RequireNoError(t, store.GetLog(testutil.MustSucceed(store.LastIndex()), &last))
	command := state.Command{Term: last.Term, Restore: encodeRestoreWithOpenOrder(t, backup)}
	testutil.RequireNoError(t, store.StoreLog(&raft.Log{Index: last.Index + 1, Term: last.Term, Data: testutil.MustSucceed(command.Encode())}))
	testutil.RequireNoError(t, store.Close())
	c.configure = func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = supportedVersion
	}
	c.startControllers(1)
	return c
}

func TestRestoredOrderEndsBeforeADeviceStarts(t *testing.T) {
	t.Parallel()
	// Without a version to activate, only the start can end the order.
	c := startWithRestoredOrder(t, rpc.BaseClusterVersion)
	follower := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin})
	if order := follower.Current().RebuildOrders[0]; order.IsFinished {
		t.Fatalf("order=%+v before the start, expected an open one", order)
	}
	c.startNode(1, controlapi.Position{})
	c.syncFollower(follower)
	if order := follower.Current().RebuildOrders[0]; !order.IsFinished {
		t.Errorf("order=%+v after the start, expected a finished one", order)
	}
}

func TestRestoredOrderEndsWithoutADeviceStart(t *testing.T) {
	t.Parallel()
	follower := startWithRestoredOrder(t, rpc.ClusterVersion3).startFollower(rpc.Peer{Role: rpc.RoleAdmin})
	testutil.WaitUntil(t, testTimeout, "the order ended", func() bool { return follower.Current().RebuildOrders[0].IsFinished })
}
