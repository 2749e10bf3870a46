package monitor

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

type testLeader struct {
	*statetest.Driver
	monitor *Monitor
	now     time.Time
	// wallOffset is the median wall clock minus the monotonic clock.
	wallOffset time.Duration
}

func newTestLeader(t *testing.T) *testLeader {
	now := time.UnixMilli(statetest.StartTime)
	return &testLeader{Driver: statetest.NewDriver(t, 6, 8), monitor: New(now), now: now}
}

func (l *testLeader) runFor(duration time.Duration) {
	for range duration / PlanInterval {
		l.now = l.now.Add(PlanInterval)
		if tick := l.monitor.PlanTick(l.State, l.now, l.now.Add(l.wallOffset).UnixMilli()); tick != nil {
			l.Execute(state.Command{Tick: tick}, 0)
		}
	}
}

func (l *testLeader) sendHeartbeat(t *testing.T, expected rpc.Code, devices ...controlapi.DeviceHeartbeat) {
	t.Helper()
	if _, err := l.monitor.RecordHeartbeat(l.State, 1, &controlapi.Heartbeat{Devices: devices}, l.now); rpc.GetCode(err) != expected {
		t.Fatalf("RecordHeartbeat = %v, expected code=%d", err, expected)
	}
	l.runFor(time.Second)
}

func TestLiveness(t *testing.T) {
	l := newTestLeader(t)
	requireState := func(expectedDown, expectedOffline bool) {
		t.Helper()
		if m := l.Map(); m.Nodes[1].IsDown != expectedDown || m.Devices[1].IsOffline != expectedOffline {
			t.Fatalf("node=%+v device=%+v, expected down=%t offline=%t", m.Nodes[1], m.Devices[1], expectedDown, expectedOffline)
		}
	}
	healthy := controlapi.DeviceHeartbeat{Device: 1, Position: controlapi.Position{Incarnation: 1, Sequence: 50}}
	// A pause of the leader is no evidence against the nodes.
	l.now = l.now.Add(time.Hour)
	l.runFor(4 * time.Second)
	requireState(false, false)
	l.runFor(2 * time.Second)
	requireState(true, false)
	l.sendHeartbeat(t, 0)
	requireState(false, true)
	l.sendHeartbeat(t, 0, healthy)
	requireState(false, false)

	l.monitor = New(l.now)
	if !l.StartDevice(1, controlapi.Position{Incarnation: 1, Sequence: 49}).HasLostData {
		t.Error("the position of the heartbeat did not survive a change of leader")
	}
	l.sendHeartbeat(t, rpc.CodeConflict, healthy)
	l.sendHeartbeat(t, rpc.CodeForbidden, controlapi.DeviceHeartbeat{Device: 2})
	if !l.Map().Nodes[2].IsDown {
		t.Error("a new leader marked a silent node up")
	}
}

func TestClusterTime(t *testing.T) {
	for offset, expected := range map[time.Duration]time.Duration{
		0: 100 * time.Second, 1000 * time.Hour: 110 * time.Second, -40 * time.Second: 60 * time.Second, -time.Hour: 0,
	} {
		l := newTestLeader(t)
		l.wallOffset = offset
		l.runFor(100 * time.Second)
		if elapsed := time.Duration(l.ClusterTime()-statetest.StartTime) * time.Millisecond; elapsed != expected {
			t.Errorf("wall_offset=%v: elapsed=%v, expected %v", offset, elapsed, expected)
		}
	}
	for expected, wallClocks := range map[int64][]int64{20: {9999, 10, 20}, 10: {9999, 10}, 0: {9999}} {
		if median, _ := GetMedianTime(wallClocks, 3); median != expected {
			t.Errorf("GetMedianTime(%v) = %d, expected %d", wallClocks, median, expected)
		}
	}
}

func TestLeaseExpiresWithoutRenewal(t *testing.T) {
	l := newTestLeader(t)
	lease := controlapi.Lease{Node: 1, Token: l.Execute(state.Command{Node: 1, AcquireLease: &controlapi.LeaseRequest{}}, 0).LeaseToken}
	for range 3 {
		l.runFor(controlapi.LeaseDuration - PlanInterval)
		if err := l.monitor.RenewLease(l.State, lease, l.now); err != nil {
			t.Fatal(err)
		}
	}
	l.runFor(controlapi.LeaseDuration)
	if err := l.monitor.RenewLease(l.State, lease, l.now); rpc.GetCode(err) != rpc.CodeConflict {
		t.Errorf("RenewLease = %v, expected CodeConflict", err)
	}
}

func TestPermitsSettle(t *testing.T) {
	now := time.UnixMilli(statetest.StartTime)
	permits := newPermits(now)
	requireSettled := func(delay time.Duration, expected bool) {
		t.Helper()
		now = now.Add(delay)
		if permits.AreSettled(now) != expected {
			t.Fatalf("expected settled=%t", expected)
		}
	}
	reserve := func(expected rpc.Code) {
		t.Helper()
		if err := permits.Reserve(controlapi.RequestID{1}, now); rpc.GetCode(err) != expected {
			t.Fatalf("Reserve = %v, expected code=%d", err, expected)
		}
	}
	requireSettled(controlapi.PermitDuration, false)
	requireSettled(time.Second, true)
	reserve(0)
	requireSettled(0, false)
	permits.Return(controlapi.RequestID{1})
	requireSettled(0, true)

	// The refusal of a repeated request does not cancel the grant of the first attempt.
	reserve(0)
	reserve(0)
	permits.Cancel(controlapi.RequestID{1})
	permits.Stop()
	reserve(rpc.CodeOverloaded)
	requireSettled(controlapi.PermitDuration, false)
	requireSettled(time.Second, true)
	permits.Resume()
	reserve(0)
}

func TestFinishedMoveIsValidOnlyForItsPlacement(t *testing.T) {
	l := newTestLeader(t)
	l.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-6"}}}, 0)
	l.AdvanceRings(false)
	reportAll := func(position int, epoch ring.Epoch, expectedCount int) {
		t.Helper()
		for placement := range l.Map().AllPlacements() {
			l.monitor.RecordFinishedMoves(l.Map(), ring.NodeID(placement.Current[position]),
				[]controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: epoch}})
		}
		if count := len(l.monitor.ListFinishedMoves(l.Map())); count != expectedCount {
			t.Fatalf("finished_count=%d, expected %d", count, expectedCount)
		}
	}
	reportAll(0, 1, 0)
	reportAll(1, 2, l.Describe().JointPartitionCount)
	// A delayed report does not replace a valid one.
	reportAll(1, 1, l.Describe().JointPartitionCount)
	l.Administer(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}}, 0)
	l.AdvanceRings(false)
	l.Administer(controlapi.AdminChange{ResumeMoves: true}, 0)
	l.AdvanceRings(false)
	reportAll(0, 2, 0)
}

func TestCatalogLeaseEndsBeforeAnyLeaderCountsItAsLapsed(t *testing.T) {
	l := newTestLeader(t)
	var lease controlapi.CatalogLease
	renewLease := func() {
		reply, err := l.monitor.RecordHeartbeat(l.State, 1, &controlapi.Heartbeat{}, l.now)
		if err != nil {
			t.Fatal(err)
		}
		lease.Renew(reply, l.now, reply.Revision)
	}
	requireState := func(m *Monitor, committedAt time.Time, expectedLive bool) {
		t.Helper()
		isLive, hasLapsed := lease.IsLive(l.Map().Revision, l.now), m.HaveCatalogLeasesLapsed(l.Map(), []ring.DeviceID{1}, committedAt, l.now)
		if isLive != expectedLive || hasLapsed == expectedLive {
			t.Fatalf("is_live=%t has_lapsed=%t, expected is_live=%t", isLive, hasLapsed, expectedLive)
		}
	}
	l.runFor(4 * time.Second)
	requireState(l.monitor, l.now, false)
	l.monitor.ConfirmTick()
	renewLease()
	successor := New(l.now)
	requireState(l.monitor, l.now, true)
	requireState(successor, l.now, true)

	// The deposed leader still answers heartbeats, but commits no tick.
	deposedAt := l.now
	l.runFor(catalogLeaseLapseDuration + PlanInterval)
	renewLease()
	requireState(successor, l.now, false)
	requireState(l.monitor, deposedAt, false)
}

func TestDeadNodeIsMovedOutWhileClusterTimeStandsStill(t *testing.T) {
	l := newTestLeader(t)
	l.Execute(state.Command{Administer: &controlapi.AdminChange{ChangeSettings: []string{"node-out-after=1m", "max-out-percent=100"}}}, 0)
	l.wallOffset = -24 * time.Hour
	l.runFor(time.Minute)
	if l.Map().Devices[1].IsOut {
		t.Fatal("the device is out before node-out-after")
	}
	l.runFor(10 * time.Second)
	if !l.Map().Devices[1].IsOut {
		t.Error("the device is not out after node-out-after")
	}
}

func TestMassSilenceDelaysMarkDowns(t *testing.T) {
	const nodeCount = 40
	for silentCount, factor := range map[int]time.Duration{minMassSilenceCount: 1, minMassSilenceCount + 1: massSilenceFactor} {
		l := newTestLeader(t)
		l.Driver = statetest.NewDriver(t, nodeCount, 8)
		startedAt, expected := l.now, factor*l.Map().Settings.NodeDownAfter
		for !l.Map().Nodes[1].IsDown && l.now.Sub(startedAt) <= expected {
			for id := silentCount + 1; id <= nodeCount; id++ {
				l.monitor.RecordStart(ring.NodeID(id), l.now)
			}
			l.runFor(PlanInterval)
		}
		if elapsed := l.now.Sub(startedAt); elapsed != expected {
			t.Errorf("silent_count=%d: marked down after elapsed=%v, expected %v", silentCount, elapsed, expected)
		}
	}
}
