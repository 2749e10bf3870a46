package monitor

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
)

func TestHeartbeatAgeCountsFromItsCollection(t *testing.T) {
	electedAt := time.Unix(1_800_000_000, 0)
	m, clock := New(electedAt), controlapi.LeaderClock{}
	if age := m.computeAge(clock.ComputeTime(electedAt), electedAt); age != unknownAge {
		t.Errorf("age=%v before the first reply, expected it to be unknown", age)
	}
	// The node's clock has another origin. Its heartbeat waits 7 s for the leader.
	receivedAt := time.Unix(5, 0)
	clock.RecordReply(&controlapi.HeartbeatReply{Time: m.readClock(electedAt.Add(time.Second))}, receivedAt)
	collectedAt, now := clock.ComputeTime(receivedAt.Add(2*time.Second)), electedAt.Add(10*time.Second)
	if age := m.computeAge(collectedAt, now); age != 7*time.Second {
		t.Errorf("age=%v, expected 7s", age)
	}
	if age := New(now).computeAge(collectedAt, now); age != unknownAge {
		t.Errorf("age=%v at the next leader, expected it to be unknown", age)
	}
}

func TestHeartbeatAgesAfterAJumpOfTheNodeClock(t *testing.T) {
	l, clock := newTestLeader(t), controlapi.LeaderClock{}
	clock.RecordReply(&controlapi.HeartbeatReply{Time: l.monitor.readClock(l.now)}, l.now)
	heartbeat := &controlapi.Heartbeat{CollectedAt: clock.ComputeTime(l.now.Add(time.Hour))}
	if _, err := l.monitor.RecordHeartbeat(l.State, 1, heartbeat, l.now); err != nil {
		t.Fatal(err)
	}
	if age := l.monitor.Describe(l.State, l.now.Add(time.Second)).Nodes[0].HeartbeatAge; age != time.Second {
		t.Errorf("age=%v, expected 1s", age)
	}
}
