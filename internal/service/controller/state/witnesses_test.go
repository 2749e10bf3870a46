package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// initializeZones returns a cluster whose nodes have not started. Zone i has zoneSizes[i] nodes.
func initializeZones(t *testing.T, version rpc.ClusterVersion, zoneSizes ...int) *statetest.Driver {
	d, spec := statetest.NewDriver(t, 5, 4), controlapi.ClusterSpec{PartitionCount: 4}
	for zone, size := range zoneSizes {
		for range size {
			node := statetest.MakeNodeSpec(len(spec.Nodes) + 1)
			node.Zone = fmt.Sprint("zone-", zone)
			spec.Nodes = append(spec.Nodes, node)
		}
	}
	d.State = state.New()
	d.Execute(state.Command{
		ReferenceTime: statetest.StartTime, ActivateVersion: uint8(version), Initialize: &state.Initialization{Spec: spec, ClusterID: "test"},
	}, 0)
	return d
}

func startAllDevices(d *statetest.Driver) {
	for device := range d.Map().AllDevices() {
		d.StartDevice(device.ID, controlapi.Position{})
	}
}

// isWitnessedWithout reports whether the current revision is witnessed if the nodes for which isDown holds show nothing.
func isWitnessedWithout(d *statetest.Driver, isDown func(*catalog.Node) bool) bool {
	held := state.HeldRevisions{}
	for node := range d.Map().AllNodes() {
		if !isDown(node) {
			held[node.ID] = d.Map().Revision
		}
	}
	return d.FindWitnessedRevision(held) == d.Map().Revision
}

func matchNodes(ids ...ring.NodeID) func(*catalog.Node) bool {
	return func(node *catalog.Node) bool { return slices.Contains(ids, node.ID) }
}

func dropFormerWitnesses(d *statetest.Driver) {
	d.Execute(state.Command{Tick: &state.Tick{WitnessedRevision: d.Map().Revision}}, 0)
}

// Nodes join, start, are revoked and fall behind at random, and leaders forget what the nodes have shown.
func TestNoRollbackBelowAWitnessedRevisionCanBeConfirmed(t *testing.T) {
	t.Parallel()
	checkCount := 0
	for seed := range uint64(60) {
		random, d := rand.New(rand.NewPCG(seed, 0)), statetest.NewDriver(t, 5, 4)
		persisted, shown := state.HeldRevisions{}, state.HeldRevisions{}
		setsByRevision := map[catalog.Revision]state.WitnessSet{}
		// The oldest nodes are cut off most of the time, so that newer ones can outnumber them.
		cutOffCount := random.IntN(6)
		for range 150 {
			setsByRevision[d.Map().Revision] = d.Witnesses().Current
			command := makeRandomWitnessCommand(d, random, shown)
			// The state refuses some of the commands, which changes nothing.
			_, _, _ = d.Apply(&command)
			if random.IntN(20) == 0 {
				clear(shown)
			}
			for node := range d.Map().AllNodes() {
				if !node.IsRevoked && random.IntN(2) == 0 && (int(node.ID) > cutOffCount || random.IntN(30) == 0) {
					persisted[node.ID], shown[node.ID] = d.Map().Revision, d.Map().Revision
				}
			}
			witnessed := d.FindWitnessedRevision(shown)
			for revision, witnesses := range setsByRevision {
				if revision >= witnessed {
					continue
				}
				confirming := state.HeldRevisions{}
				for _, node := range witnesses {
					if !d.Map().Nodes[node].IsRevoked && persisted[node] <= revision {
						confirming[node] = revision
					}
				}
				checkCount++
				if len(witnesses.ListSilent(confirming)) < witnesses.MajoritySize() {
					t.Fatalf("seed=%d: nodes=%v of %v confirm a rollback below witnessed_revision=%d", seed, confirming, witnesses, witnessed)
				}
			}
		}
	}
	if checkCount == 0 {
		t.Error("no revision was witnessed")
	}
}

func makeRandomWitnessCommand(d *statetest.Driver, random *rand.Rand, shown state.HeldRevisions) state.Command {
	id, change := 1+random.IntN(len(d.Map().Nodes)-1), new(controlapi.MembershipChange)
	switch choice := random.IntN(20); {
	case choice < 3:
		change.AddNodes = []controlapi.NodeSpec{statetest.MakeNodeSpec(len(d.Map().Nodes))}
	case choice < 4:
		change.Revoke = []string{fmt.Sprint("node-", id)}
	case choice < 14:
		return state.Command{Node: ring.NodeID(id), Start: &state.Start{Found: []controlapi.DevicePosition{{Device: ring.DeviceID(id)}}}}
	default:
		tick := new(state.Tick)
		d.AddWitnessProgress(tick, shown)
		return state.Command{Tick: tick}
	}
	return state.Command{Administer: &controlapi.AdminChange{ChangeMembership: change}}
}

func TestGrowingWitnessSetToleratesAnyTwoFailedNodes(t *testing.T) {
	t.Parallel()
	const nodeCount = 8
	d := initializeZones(t, rpc.SupportedClusterVersion, nodeCount)
	for id := ring.DeviceID(nodeCount); id > 0; id-- {
		d.StartDevice(id, controlapi.Position{})
		if startedCount := nodeCount + 1 - int(id); (len(d.Witnesses().Current) > 0) != (startedCount >= 3) {
			t.Errorf("started_count=%d: witnesses=%v", startedCount, d.Witnesses().Current)
		}
		for pair := range ring.NodeID(nodeCount * nodeCount) {
			if first, second := 1+pair/nodeCount, 1+pair%nodeCount; !isWitnessedWithout(d, matchNodes(first, second)) {
				t.Fatalf("witnesses=%+v need node_id=%d or %d", d.Witnesses(), first, second)
			}
		}
	}
}

func TestWitnessesTolerateTheLossOfAnyZone(t *testing.T) {
	t.Parallel()
	for _, zoneSizes := range [][]int{{2, 2, 1}, {10, 2, 2}, {1, 12, 10}, {3, 3, 6}, {1, 1, 1, 9}} {
		d := initializeZones(t, rpc.SupportedClusterVersion, zoneSizes...)
		startAllDevices(d)
		dropFormerWitnesses(d)
		for zone := range zoneSizes {
			if !isWitnessedWithout(d, func(node *catalog.Node) bool { return node.Zone == fmt.Sprint("zone-", zone) }) {
				t.Errorf("zone_sizes=%v: witnesses=%v need zone=%d", zoneSizes, d.Witnesses().Current, zone)
			}
		}
		if count := len(d.Witnesses().Current); count < 5 {
			t.Errorf("zone_sizes=%v: witness_count=%d, expected at least 5", zoneSizes, count)
		}
	}
}

func TestChangesWaitForLostWitnessesUntilTheyAreRevoked(t *testing.T) {
	t.Parallel()
	d, isLost := statetest.NewDriver(t, 11, 4), matchNodes(1, 2, 3, 4, 5, 6)
	for id := 1; id <= 6; id++ {
		if isWitnessedWithout(d, isLost) {
			t.Errorf("a minority witnesses a change before the revocation of node_id=%d", id)
		}
		d.ChangeMembership(controlapi.MembershipChange{Revoke: []string{fmt.Sprint("node-", id)}}, 0)
	}
	if !isWitnessedWithout(d, isLost) {
		t.Errorf("witnesses=%+v need a revoked node", d.Witnesses())
	}
}

func TestRestoreReplacesTheWitnessesByItsParticipants(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 12, 4)
	encoded := testutil.MustSucceed(state.PrepareRestore(d.State, d.Map()))
	d.State = state.New()
	d.Execute(state.Command{Restore: encoded, Participants: []ring.NodeID{8, 9, 10, 11, 12}}, 0)
	if !isWitnessedWithout(d, matchNodes(1, 2, 3, 4, 5, 6, 7)) || isWitnessedWithout(d, matchNodes(8, 9, 10)) {
		t.Errorf("witnesses=%+v, expected the participants", d.Witnesses())
	}
	tick, revision := new(state.Tick), d.Map().Revision
	d.AddWitnessProgress(tick, state.HeldRevisions{3: revision})
	d.Execute(state.Command{Tick: tick}, 0)
	if !slices.Contains(d.Witnesses().Current, 3) || d.Map().Revision == revision {
		t.Errorf("witnesses=%+v revision=%d, expected node_id=3 in a new revision", d.Witnesses(), d.Map().Revision)
	}
}

func TestActivationSelectsTheFirstWitnesses(t *testing.T) {
	t.Parallel()
	d := initializeZones(t, rpc.ClusterVersion3, 6)
	startAllDevices(d)
	if witnesses := d.Witnesses(); len(witnesses.Current)+len(witnesses.Former) > 0 {
		t.Errorf("witnesses=%+v before the activation", witnesses)
	}
	d.Execute(state.Command{ActivateVersion: uint8(rpc.GateCatalogWitnesses)}, 0)
	if witnesses := d.Witnesses().Current; len(witnesses) != 6 {
		t.Errorf("witnesses=%v, expected all nodes", witnesses)
	}
}

func TestEveryAdministrativeChangeTakesARevision(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	for _, change := range []controlapi.AdminChange{{ResumeMoves: true}, {ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 5}}} {
		if revision := d.Map().Revision; d.Administer(change, 0).Revision == revision {
			t.Errorf("change=%+v took no revision", change)
		}
	}
}

// No witness can show this rollback, because it loses no revision, and less time than a node may fail to store.
func TestResumedHistoryCoversARollbackWithinOneRevision(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 0, 0)
	acquireLease := func() controlapi.Lease {
		result := f.Execute(state.Command{Node: 1, AcquireLease: &controlapi.LeaseRequest{Name: "expirer"}}, 0)
		return controlapi.Lease{Node: 1, Name: "expirer", Token: result.LeaseToken}
	}
	superseded := acquireLease()
	var lostLease controlapi.Lease
	var lostTime int64
	held := runAndRollBack(f.Driver, func() {
		f.AdvanceTime(40 * time.Second)
		lostLease, lostTime = acquireLease(), f.ClusterTime()
		// The tenant's limit is 10,000 objects.
		f.requestPermit(controlapi.RemovalExpiry, 500, 0, 0)
	})
	if held.Revision != f.Map().Revision {
		t.Fatalf("revision=%d was lost", held.Revision)
	}
	f.Execute(state.Command{ResumeHistory: true, ReferenceTime: lostTime + time.Hour.Milliseconds()}, 0)
	if f.ClusterTime() < lostTime || f.CheckLease(superseded) == nil {
		t.Errorf("cluster_time_ms=%d lost_time_ms=%d superseded_lease_error=%v", f.ClusterTime(), lostTime, f.CheckLease(superseded))
	}
	lease := acquireLease()
	if lease.Token <= lostLease.Token {
		t.Errorf("token=%d, expected one above %d", lease.Token, lostLease.Token)
	}
	f.requestPermit(controlapi.RemovalExpiry, 9000, 0, 0)
	f.requestPermit(controlapi.RemovalExpiry, 501, 0, rpc.CodeConflict)
}
