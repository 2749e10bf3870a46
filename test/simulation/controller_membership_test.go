package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// membershipModel runs the leader's decisions and the clients' discovery. A list of voters stands for Raft.
type membershipModel struct {
	world     *sim.World
	network   *sim.Network
	state     *state.State
	initial   catalog.ControllerSet
	processes map[uint32]*sim.Process
	voterIDs  []uint32
	leaderID  uint32
	counts    map[string]int
}

func (m *membershipModel) getSet() catalog.ControllerSet {
	if set := m.state.Map().Controllers; set.Version > 0 {
		return set
	}
	return m.initial
}

func (m *membershipModel) getHealth() state.ControllerHealth {
	isStopped := func(id uint32) bool { return m.processes[id] == nil || m.processes[id].IsKilled() }
	return state.ControllerHealth{VoterIDs: m.voterIDs, WorkingIDs: slices.DeleteFunc(m.getSet().ListIDs(), isStopped)}
}

func (m *membershipModel) listWorkingVoters() []uint32 {
	return slices.DeleteFunc(m.getHealth().WorkingIDs, func(id uint32) bool { return !slices.Contains(m.voterIDs, id) })
}

func (m *membershipModel) startController(id uint32) {
	mux := rpc.NewMux()
	controlapi.ListControllersMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*catalog.ControllerSet, error) { return new(m.getSet()), nil })
	controlapi.PreviewMethod.Handle(mux, func(rpc.Peer, *controlapi.MembershipChange) (*controlapi.Preview, error) {
		if id != m.leaderID {
			return nil, controlapi.MakeVersionedRedirect(id, m.leaderID, m.getSet())
		}
		return new(controlapi.Preview), nil
	})
	m.processes[id] = m.world.NewProcess()
	m.network.NewEndpoint(m.processes[id], controlapi.ControllerPeer(id), mux)
}

func (m *membershipModel) changeControllers(kind string, change controlapi.ControllerChange) {
	next, id, err := state.PlanControllerChange(m.getSet(), &change, m.getHealth())
	if err != nil {
		m.counts["refused_"+kind]++
		return
	}
	m.counts[kind]++
	if _, _, err := m.state.Apply(&state.Command{Controllers: next}); err != nil {
		panic(err)
	}
	if change.NewAddress == "" {
		m.voterIDs = slices.DeleteFunc(m.voterIDs, func(voterID uint32) bool { return voterID == id })
	}
	// A controller that moves is down until a later step starts it.
	if process := m.processes[id]; process != nil {
		process.Kill()
	}
}

func (m *membershipModel) runStep(step int) {
	set, health, newAddress := m.getSet(), m.getHealth(), fmt.Sprint("new-", step)
	id := sim.DrawElement(m.world, set.ListIDs()...)
	switch isWorking := slices.Contains(health.WorkingIDs, id); m.world.Random.IntN(12) {
	case 0:
		m.changeControllers("addition", controlapi.ControllerChange{NewAddress: newAddress})
	case 1:
		m.changeControllers("move", controlapi.ControllerChange{OldAddress: set.FindAddress(id), NewAddress: newAddress})
	case 2:
		m.changeControllers("removal", controlapi.ControllerChange{OldAddress: set.FindAddress(set.ListIDs()[0])})
	case 3:
		if isWorking && len(m.listWorkingVoters())-1 > len(m.voterIDs)/2 {
			m.processes[id].Kill()
		}
	case 4:
		m.restoreState()
	default:
		if !isWorking {
			m.startController(id)
		} else if !slices.Contains(m.voterIDs, id) && health.MayPromote(id) {
			m.voterIDs = append(m.voterIDs, id)
		}
	}
}

func (m *membershipModel) restoreState() {
	encoded := testutil.MustSucceed(state.PrepareRestore(testutil.MustSucceed(state.Decode(m.state.Snapshot().Encode())), m.state.Map()))
	restored := state.New()
	if _, _, err := restored.Apply(&state.Command{Restore: encoded, Controllers: new(m.getSet())}); err != nil {
		panic(err)
	}
	m.state = restored
}

// startClient returns a function that reports whether the client reaches the leader.
func (m *membershipModel) startClient(id uint32) func() bool {
	process, stored := m.world.NewProcess(), m.state.Map()
	endpoint := m.network.NewEndpoint(process, rpc.Peer{Role: rpc.RoleAdmin, ID: id}, rpc.NewMux())
	client := controlapi.NewDirectoryClient(process, endpoint, controlapi.NewDirectory(m.initial.Addresses)).WithTimeout(5 * time.Second)
	return func() (isReached bool) {
		process.Run(10*time.Minute, func() {
			for attempt := 0; attempt < 20 && !isReached; attempt++ {
				_, err := client.PreviewMembership(controlapi.MembershipChange{})
				isReached = err == nil
				if !isReached {
					m.counts["node_search"]++
					client.AskNodeForControllers(stored)
				}
			}
		})
		return isReached
	}
}

func simulateControllerMembership(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	m := &membershipModel{
		world: world, network: sim.NewNetwork(world), state: state.New(), processes: map[uint32]*sim.Process{}, counts: map[string]int{},
		initial: catalog.ControllerSet{Addresses: []string{"a", "b", "c"}}, voterIDs: []uint32{1, 2, 3},
	}
	initialization := &state.Initialization{Spec: statetest.MakeClusterSpec(5, 16), ClusterID: "cluster"}
	command := &state.Command{Initialize: initialization, ActivateVersion: uint8(rpc.GateControllerMembership)}
	if _, _, err := m.state.Apply(command); err != nil {
		return nil, err
	}
	for _, id := range m.voterIDs {
		m.startController(id)
	}
	for node := range m.state.Map().AllNodes() {
		mux := rpc.NewMux()
		controlapi.ListControllersMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*catalog.ControllerSet, error) {
			return new(m.state.Map().Controllers), nil
		})
		m.network.NewEndpoint(world.NewProcess(), rpc.NodePeer(node.ID), mux)
	}
	callAsActiveClient, callAsIdleClient := m.startClient(1), m.startClient(2)
	for step := range 200 {
		previous := m.getSet()
		m.runStep(step)
		set, workingIDs := m.getSet(), m.listWorkingVoters()
		switch {
		case len(workingIDs) <= len(m.voterIDs)/2:
			return m.counts, fmt.Errorf("step=%d: working_ids=%v are no majority of voter_ids=%v", step, workingIDs, m.voterIDs)
		case slices.ContainsFunc(set.ListIDs(), previous.IsRemoved) ||
			!slices.Equal(set.Addresses, previous.Addresses) && set.Version <= previous.Version:
			return m.counts, fmt.Errorf("step=%d: set=%v follows %v", step, set, previous)
		}
		m.leaderID = sim.DrawElement(world, workingIDs...)
		if !callAsActiveClient() || step == 199 && !callAsIdleClient() {
			return m.counts, fmt.Errorf("step=%d: a client did not find leader_id=%d of set=%v", step, m.leaderID, set)
		}
	}
	return m.counts, nil
}

func TestControllerMembershipSimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 64, simulateControllerMembership, "addition", "move", "removal", "refused_move", "refused_removal", "node_search")
}
