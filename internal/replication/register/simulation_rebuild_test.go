package register_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

// TestRebuildSimulation exceeds the fault model, orders a rebuild, and injects faults during and after it. Each key may
// then start from any earlier value, and must be linearizable from there.
func TestRebuildSimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 150, runRebuildSimulation, "write", "read", "omitted_voter", "finished_during_faults")
}

func runRebuildSimulation(seed uint64) (map[string]int, error) {
	s := newSimulation(seed)
	defer s.Close()
	s.startLoad()
	s.injectFaults(8)
	s.faults.Stop()
	if !s.World.RunUntil(progressTimeout, func() bool { return s.activeGateways == 0 }) {
		return s.faults.Counts, errors.New("a request did not finish before the rebuild")
	}
	s.histories, s.unknownCounts = [keyCount][]porcupine.Operation{}, [keyCount]int{}
	lastOldValue := s.lastValue
	s.faults = sim.NewInjector(s.Network, s.faults.TimeScale, simtest.GetTraceWriter())
	s.exceedFaultModel()
	s.Publisher.Publish(catalogtest.OrderRebuild(s.Map(), s.partition))
	s.startRebuildReporter()
	s.startLoad()
	onNode := func(inject func(ring.NodeID) bool) func() bool { return func() bool { return inject(s.drawNode()) } }
	s.faults.InjectFaults(20, []sim.Fault{
		{Name: "crash_node", Weight: 4, Inject: onNode(s.crashNode)},
		{Name: "pause_node", Weight: 2, Inject: onNode(s.pauseNode)},
		{Name: "return_node", Weight: 4, Inject: onNode(s.returnNode)},
		{Name: "cut_links", Weight: 2, Inject: func() bool { return s.faults.CutLinks(rpc.NodePeer(s.drawNode())) }},
		{Name: "disrupt_method", Weight: 4, Inject: s.faults.DisruptMethod},
		{Name: "change_placement", Weight: 2, Inject: s.changePlacement},
	})
	s.faults.Stop()
	for _, node := range s.Nodes {
		s.returnNode(node.ID)
	}
	s.World.RunFor(2*time.Second + s.Publisher.MaxDelay)
	return s.faults.Counts, errors.Join(s.checkProgress(), s.checkRebuiltHistories(lastOldValue))
}

// exceedFaultModel omits up to f voters, and gives any number of the others old or empty disks.
func (s *simulation) exceedFaultModel() {
	for _, node := range s.Nodes {
		s.returnNode(node.ID)
	}
	voters := slices.Clone(s.getPlacement().Voters())
	s.World.Random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	omittedCount := s.World.Random.IntN(s.partition.Policy().FaultTolerance() + 1)
	for index, voter := range voters {
		switch id := ring.NodeID(voter); {
		case index < omittedCount:
			s.faults.Counts["omitted_voter"]++
			if s.World.DrawBool(0.5) {
				s.Kill(id)
			} else {
				s.Node(id).Process.Pause()
			}
			s.SetDown(id, true)
		case s.World.DrawBool(0.7):
			s.RestartWithLoss(id, s.images[id])
		}
	}
	clear(s.hasLostData)
}

func (s *simulation) returnNode(id ring.NodeID) bool {
	if s.Node(id).Process.IsKilled() {
		s.faults.Tracef("restart node=%d", id)
		s.Restart(id)
	}
	s.resumeNode(id)
	return true
}

// startRebuildReporter finishes the order as a node does.
func (s *simulation) startRebuildReporter() {
	reporter := s.NewClient(rpc.RoleAdmin)
	reporter.Process.Go(func() {
		for !register.InspectQuorum(reporter.Environment, s.Map(), s.getPlacement()).HasActiveQuorum {
			reporter.Process.Sleep(s.World.DrawDuration(4 * s.faults.TimeScale))
		}
		s.faults.Tracef("finish the rebuild order")
		s.Publisher.Publish(catalogtest.FinishRebuild(s.Map(), s.partition))
		if !s.faults.IsStopped() {
			s.faults.Counts["finished_during_faults"]++
		}
	})
}

func (s *simulation) checkRebuiltHistories(lastOldValue uint64) error {
	for index, history := range s.histories {
		candidates := []uint64{0}
		for _, entry := range history {
			if value := entry.Output.(outcome).value; value <= lastOldValue && !slices.Contains(candidates, value) {
				candidates = append(candidates, value)
			}
		}
		if !slices.ContainsFunc(candidates, func(initial uint64) bool {
			model := registerModel
			model.Init = func() any { return initial }
			return porcupine.CheckOperations(model, history)
		}) {
			return fmt.Errorf("the history of key %d is not linearizable after the rebuild", index)
		}
	}
	return nil
}
