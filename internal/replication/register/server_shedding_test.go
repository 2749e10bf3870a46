package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

func newMonitoredCluster(t *testing.T) *scriptedCluster {
	return newScriptedClusterWithOptions(t, registertest.Options{Machine: swapMachine{}, MonitorsLoad: true})
}

// reportReadTime gives the device of node a sample of duration in each tick, from now on.
func (c *scriptedCluster) reportReadTime(node ring.NodeID, duration time.Duration) {
	c.Node(node).Environment.Load.RecordDiskAccess(uint32(node), loadsignal.DiskRead, duration)
	c.World.Schedule(loadsignal.TickInterval, func() { c.reportReadTime(node, duration) })
}

// slowReads makes the first slowCount nodes slow. The other nodes of the cluster are their reference.
func (c *scriptedCluster) slowReads(slowCount ring.NodeID) {
	for _, node := range c.Nodes {
		if node.ID <= slowCount {
			c.reportReadTime(node.ID, 100*time.Millisecond)
		} else {
			c.reportReadTime(node.ID, time.Millisecond)
		}
	}
}

func TestCoordinatorYieldsIfReadsAreSlow(t *testing.T) {
	t.Parallel()
	c := newMonitoredCluster(t)
	c.requireCoordinator(1)
	c.slowReads(1)
	c.World.RunFor(5 * time.Second)
	c.writeValue(firstKey, 1)
	c.requireCoordinator(2)
	c.World.RunFor(time.Minute)
	c.requireNoError(c.takeCheckpoint())
	c.requireCoordinator(2)
}

// Each commit finishes within stallTimeout of the previous one, so the device never counts as stalled.
func TestCoordinatorYieldsIfCommitsAreSlow(t *testing.T) {
	t.Parallel()
	c := newMonitoredCluster(t)
	c.requireCoordinator(1)
	c.Node(1).Store.SetCommitDelay(450 * time.Millisecond)
	writeUntil := func(deadline time.Time) {
		for c.World.Now().Before(deadline) {
			c.writeValue(firstKey, 1)
			c.World.RunFor(50 * time.Millisecond)
		}
	}
	writeUntil(c.World.Now().Add(time.Minute))
	c.requireCoordinator(2)
	ballotCount := c.Node(1).Server.Statistics().BallotCount
	writeUntil(c.World.Now().Add(2 * time.Minute))
	if addedCount := c.Node(1).Server.Statistics().BallotCount - ballotCount; addedCount > 0 {
		t.Errorf("the slow device has won ballot_count=%d more, expected 0", addedCount)
	}
	c.Node(1).Store.SetCommitDelay(0)
	writeUntil(c.World.Now().Add(2 * time.Minute))
	c.requireNoError(c.takeCheckpoint())
	c.World.RunFor(time.Minute)
	c.requireCoordinator(1)
}

func TestCoordinatorStaysIfAllPrimariesAreSlow(t *testing.T) {
	t.Parallel()
	c := newMonitoredCluster(t)
	c.requireCoordinator(1)
	c.slowReads(3)
	c.World.RunFor(time.Minute)
	c.requireCoordinator(1)
	c.World.RunFor(time.Minute)
	c.writeValue(firstKey, 1)
	if ballotCount := c.Node(2).Server.Statistics().BallotCount + c.Node(3).Server.Statistics().BallotCount; ballotCount > 0 {
		t.Errorf("the other primaries have ballot_count=%d, expected 0", ballotCount)
	}
}

// The second primary has stopped shedding, and the third has never been slow.
func TestRecentlySlowPrimaryGetsNoOffer(t *testing.T) {
	t.Parallel()
	c := newMonitoredCluster(t)
	c.requireCoordinator(1)
	c.slowReads(0)
	for range 12 {
		c.Node(2).Environment.Load.RecordDiskAccess(2, loadsignal.DiskRead, time.Second)
		c.World.RunFor(loadsignal.TickInterval)
	}
	c.World.RunFor(12 * time.Second)
	c.reportReadTime(1, time.Second)
	c.World.RunFor(5 * time.Second)
	c.writeValue(firstKey, 1)
	c.requireCoordinator(3)
}

func TestSecondPrimaryVotesWhateverItsLoad(t *testing.T) {
	t.Parallel()
	c := newMonitoredCluster(t)
	c.requireCoordinator(1)
	for _, node := range []uint32{2, 3} {
		c.Node(1).Environment.Load.RecordReply(node, loadsignal.Statement{NodeLevel: loadsignal.MaxLevel}, 0)
	}
	var voters []uint32
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.accept" {
			voters = append(voters, to.ID)
		}
		return 0, false
	}
	c.writeValue(firstKey, 1)
	if len(voters) != 2 || voters[0] != 3 || voters[1] != 4 {
		t.Errorf("voters=%v, expected the last primary and the first handoff", voters)
	}
}

// One other primary is silent, and the last one answers but states a load. Two handoffs would complete a quorum without the record.
func TestAvoidedPrimaryOutvotesLostRecord(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]loadsignal.Statement{
		"prompt": {}, "delayed": {CPUDelay: 20 * time.Millisecond}, "shedding": {NodeLevel: loadsignal.MaxLevel},
	} {
		for _, nodes := range []struct{ silent, avoided uint32 }{{2, 3}, {3, 2}} {
			for _, op := range []operation{{}, {isWrite: true, value: 3}} {
				t.Run(fmt.Sprintf("%s,nodes=%+v,is_write=%t", name, nodes, op.isWrite), func(t *testing.T) {
					c := newMonitoredCluster(t)
					c.loseCheckpointedRecord()
					c.Network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
						for _, client := range []*registertest.Client{c.gateway, &c.Node(1).Client} {
							client.Environment.Load.RecordReply(nodes.avoided, statement, 0)
						}
						return 0, to == rpc.NodePeer(nodes.silent)
					}
					c.writeValue(secondKey, 1)
					var value uint64
					err := c.runTask(c.gateway, func() (err error) {
						value, err = executeOperation(c.gateway, firstKey, op)
						return err
					})
					// Once a handoff has accepted the refuted proposal, only the silent primary can show that it was not chosen.
					if op.isWrite && statement.NodeLevel > loadsignal.LevelNone && err != nil {
						c.Network.Intercept = nil
						value, err = c.readValue(firstKey), nil
					}
					c.requireNoError(err)
					if value != 2 {
						t.Errorf("value=%d, expected 2", value)
					}
				})
			}
		}
	}
}
