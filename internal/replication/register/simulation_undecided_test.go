package register_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

func TestUndecidedKeySimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 32, runUndecidedKeySimulation, "fault.revert_disk", "fault.lose_disk", "read")
}

// writeAllKeys also copies the disks of some nodes.
func (s *simulation) writeAllKeys() {
	gateway := s.NewClient(rpc.RoleGateway)
	for index := range keyCount {
		s.copyDisk(s.drawNode())
		s.lastValue++
		o := operation{keyIndex: index, isWrite: true, value: s.lastValue * uint64(min(s.World.Random.IntN(4), 1))}
		// The history has the outcome.
		gateway.Process.Run(time.Minute, func() { _, _ = s.runOperation(gateway, o) })
	}
}

// strandProposals leaves an obsolete proposal of each key on holders, which include the coordinator, and kills them.
func (s *simulation) strandProposals(holders ring.List, lacksPredecessors bool) {
	s.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.accept" && !slices.Contains(holders, ring.DeviceID(to.ID))
	}
	for _, id := range holders {
		if lacksPredecessors {
			s.World.Schedule(280*time.Millisecond, func() { erasePredecessors(s.Node(ring.NodeID(id))) })
		}
	}
	writer := s.NewClient(rpc.RoleGateway)
	for index := range keyCount {
		s.lastValue, s.clock = s.lastValue+1, s.clock+1
		o := operation{keyIndex: index, isWrite: true, value: s.lastValue}
		s.histories[index] = append(s.histories[index],
			porcupine.Operation{Input: o, Call: s.clock, Output: outcome{isUnknown: true}, Return: math.MaxInt64})
		writer.Process.Go(func() { _, _ = executeOperation(writer, s.keys[index], o) })
	}
	s.World.RunFor(300 * time.Millisecond)
	writer.Process.Kill()
	if hasRoundFailed := s.World.DrawBool(0.3); hasRoundFailed {
		s.World.RunFor(11 * time.Second)
	}
	for _, id := range holders {
		s.Kill(ring.NodeID(id))
	}
	s.Network.Intercept = nil
	s.Publisher.Publish(catalogtest.UpdateBucket(s.Map(), s.keys[0].Bucket(), func(*catalog.Bucket) {}))
	s.World.RunFor(10 * time.Second)
	s.RunBarrier(0, time.Minute)
	reader := s.NewClient(rpc.RoleGateway)
	reader.Process.Run(time.Minute, func() { _, _ = s.runOperation(reader, operation{}) })
}

// runUndecidedKeySimulation starts from obsolete proposals. Only f fixed voters are marked down, lose their disks or revert
// to images that nothing exposes, because the loss of a skipped key lasts beyond the recovery.
func runUndecidedKeySimulation(seed uint64) (map[string]int, error) {
	s := newSimulation(seed)
	defer s.Close()
	policy, voters := s.partition.Policy(), slices.Clone(s.getPlacement().Voters())
	for _, id := range voters {
		s.copyDisk(ring.NodeID(id))
	}
	for range 1 + s.World.Random.IntN(6) {
		s.writeAllKeys()
		if daemon := s.NewClient(rpc.RoleDaemon); s.World.DrawBool(0.2) {
			daemon.Process.Run(time.Minute, func() { _ = daemon.TakeCheckpoint(s.partition) })
		}
	}
	holders := slices.Clone(voters[:1+s.World.Random.IntN(policy.FaultTolerance())])
	lacksPredecessors := seed%4 != 0
	s.strandProposals(holders, lacksPredecessors)

	if s.World.DrawBool(0.5) {
		s.World.Random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	}
	faulty := voters[len(holders):][:policy.FaultTolerance()]
	for _, id := range holders {
		s.Restart(ring.NodeID(id))
	}
	for _, id := range faulty {
		s.Kill(ring.NodeID(id))
		s.SetDown(ring.NodeID(id), true)
	}
	s.startLoad()
	s.injectRestarts(faulty[0], faulty[1:])
	s.injectRestarts(0, faulty)
	s.faults.Stop()
	for _, node := range s.Nodes {
		if node.Process.IsKilled() {
			s.RestartUnclean(node.ID, node.Store.Snapshot())
		}
	}
	progressErr := s.checkProgress()
	// Without retained predecessors, the faults can destroy every copy of a chosen record.
	if lacksPredecessors && progressErr != nil && strings.Contains(progressErr.Error(), "no running voter has the record before it") {
		s.Publisher.Publish(catalogtest.OrderRebuild(s.Map(), s.partition))
		s.World.RunFor(time.Minute)
		progressErr = s.checkProgress()
	}
	return s.faults.Counts, errors.Join(progressErr, s.checkHistories())
}

// injectRestarts leaves absent as it is, and loses data only on faulty.
func (s *simulation) injectRestarts(absent ring.DeviceID, faulty ring.List) {
	onNode := func(inject func(ring.NodeID)) func() bool {
		return func() bool {
			id := s.drawNode()
			if id != ring.NodeID(absent) {
				s.faults.Tracef("selected node=%d", id)
				inject(id)
			}
			return id != ring.NodeID(absent)
		}
	}
	onFaulty := func(inject func(ring.NodeID)) func() bool {
		return func() bool {
			id := ring.NodeID(faulty[s.World.Random.IntN(len(faulty))])
			s.faults.Tracef("selected node=%d", id)
			inject(id)
			return true
		}
	}
	s.faults.InjectFaults(8, []sim.Fault{
		{Name: "crash_node", Weight: 4, Inject: onNode(func(id ring.NodeID) {
			s.Kill(id)
			s.faults.ScheduleUndo(func() { s.RestartUnclean(id, s.Node(id).Store.Snapshot()) })
		})},
		{Name: "cut_links", Weight: 2, Inject: func() bool { return s.faults.CutLinks(rpc.NodePeer(s.drawNode())) }},
		{Name: "disrupt_method", Weight: 1, Inject: s.faults.DisruptMethod},
		{Name: "revert_disk", Weight: 3, Inject: onFaulty(func(id ring.NodeID) { s.RestartUnclean(id, s.images[id]) })},
		{Name: "lose_disk", Weight: 2, Inject: onFaulty(func(id ring.NodeID) { s.RestartWithLoss(id, nil) })},
		{Name: "change_placement", Weight: 1, Inject: s.changePlacement},
	})
}
