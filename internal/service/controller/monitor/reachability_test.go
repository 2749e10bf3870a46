package monitor

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

func TestNodeThatNoPeerReachesIsDown(t *testing.T) {
	l := newTestLeader(t)
	// Nodes 2, 3 and so on report failingFor of their probes of node 1.
	requireState := func(expectedDown bool, failingFor ...time.Duration) {
		t.Helper()
		for node := range ring.NodeID(6) {
			heartbeat := new(controlapi.Heartbeat)
			if node > 0 && int(node) <= len(failingFor) {
				heartbeat.Probes = []controlapi.PeerProbe{{Node: 1, FailingFor: failingFor[node-1]}}
			}
			testutil.MustSucceed(l.monitor.RecordHeartbeat(l.State, node+1, heartbeat, l.now))
		}
		l.runFor(time.Second)
		if node := l.Map().Nodes[1]; node.IsDown != expectedDown || node.IsUnreachable != expectedDown {
			t.Fatalf("failing_for=%v: node=%+v, expected down=%t", failingFor, node, expectedDown)
		}
	}
	requireState(false, time.Minute)
	requireState(false, time.Minute, time.Minute, 0)
	if peers := l.monitor.Describe(l.State, l.now).Nodes[1].UnreachablePeers; !slices.Equal(peers, []string{"node-1"}) {
		t.Errorf("unreachable_peers=%v, expected node-1", peers)
	}
	requireState(false, time.Second, time.Second)
	requireState(true, time.Minute, time.Minute)
	l.monitor = New(l.now)
	requireState(true)
	requireState(false, time.Minute, 0)
}

func TestUnreachableMarkEndsAfterAStart(t *testing.T) {
	l := newTestLeader(t)
	l.Execute(state.Command{Tick: &state.Tick{UnreachableNodes: []ring.NodeID{1}}}, 0)
	l.StartDevice(1, controlapi.Position{Incarnation: 1})
	for node := range ring.NodeID(6) {
		heartbeat := &controlapi.Heartbeat{Probes: []controlapi.PeerProbe{{Node: (node+1)%6 + 1}}}
		testutil.MustSucceed(l.monitor.RecordHeartbeat(l.State, node+1, heartbeat, l.now))
	}
	l.runFor(time.Second)
	if node := l.Map().Nodes[1]; node.IsDown || node.IsUnreachable {
		t.Errorf("node=%+v answers a probe, expected no mark", node)
	}
}
