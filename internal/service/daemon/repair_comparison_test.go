package daemon

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

type shiftedSource struct {
	catalog.Source
	offset time.Duration
}

func (s shiftedSource) ClusterTime() time.Time { return s.Source.ClusterTime().Add(s.offset) }

// runComparisonSlot replaces the daemons with one whose cluster time enters the slot of partition 0.
func (c *testCluster) runComparisonSlot() { c.runDaemonAt(-time.Second) }

// runDaemonAt replaces the daemons with one whose cluster time starts at offset from the slot of partition 0.
func (c *testCluster) runDaemonAt(offset time.Duration) {
	const cycle = comparisonSlotDuration * time.Duration(comparisonSlotCount)
	c.killDaemons()
	// The step of cluster time must not make the periodic surveys due.
	for _, surveys := range c.surveys {
		surveys[0].SurveyedAt = c.World.Now().Add(cycle).UnixMilli()
	}
	id := c.getNodeID(0)
	peer := c.NewPeer(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(id)}, nil)
	peer.Environment.Maps = shiftedSource{peer.Source, cycle - time.Duration(c.World.Now().UnixNano())%cycle + offset}
	Start(peer.Environment, Options{
		Node: id, Roles: []string{config.RoleReplicator, config.RoleReconstructor}, Logger: slog.New(slog.DiscardHandler),
	})
	c.daemons[id] = peer.Process
	c.World.RunFor(2 * time.Minute)
}

func TestComparisonFollowsOutageInItsSlot(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	c.SetDown(c.getNodeID(2), true)
	c.runComparisonSlot()
	c.SetDown(c.getNodeID(2), false)
	c.World.RunFor(time.Minute)
	counts := c.countDaemonRequests()
	c.World.RunFor(2 * comparisonSlotDuration)
	if counts["register.scan"] < c.policy.QuorumSize() {
		t.Errorf("requests=%v, expected a comparison", counts)
	}
}

func TestComparisonRestoresRecordThatAnIndexHasLost(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(3)
		c.waitForCheckpoint()
		node := c.Node(c.getNodeID(0))
		iterator := testutil.MustSucceed(node.Store.NewIterator([]byte{storage.PrefixRecord}, []byte{storage.PrefixRecord + 1}))
		iterator.Last()
		lostKey, batch := slices.Clone(iterator.Key()), &storage.Batch{}
		testutil.MustSucceed(0, iterator.Close())
		batch.Delete(lostKey)
		testutil.MustSucceed(0, c.runTask(node.Process, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))

		counts := c.countDaemonRequests()
		c.runComparisonSlot()
		c.runComparisonSlot()
		if testutil.MustSucceed(node.Store.Get(lostKey)) == nil || counts["register.rewrite"] != 1 ||
			counts["register.scan"] != 2*c.policy.QuorumSize() {
			t.Errorf("requests=%v, expected two comparisons and one rewrite that restores the record", counts)
		}
		c.checkContents()
	})
}

func TestOverdueComparisonSurvivesRestartOfDaemon(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	c.SetDown(c.getNodeID(2), true)
	c.runComparisonSlot()
	c.SetDown(c.getNodeID(2), false)
	c.World.RunFor(time.Minute)
	for index, expected := range []bool{true, false} {
		counts := c.countDaemonRequests()
		c.runDaemonAt(time.Duration(index+1)*time.Hour - time.Second)
		if hasCompared := counts["register.scan"] > 0; hasCompared != expected {
			t.Errorf("restart_index=%d has_compared=%t, expected %t", index, hasCompared, expected)
		}
	}
}

func TestDaemonThatStartsWithinSlotCompares(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	counts := c.countDaemonRequests()
	c.runDaemonAt(time.Second)
	c.World.RunFor(comparisonSlotDuration)
	testutil.ExpectFailure(t, "a slot that begins while no daemon runs is skipped", counts["register.scan"] == 0)
}
