package register_test

import (
	"slices"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func (s *simulation) getPlacement() ring.Placement {
	return catalogtest.GetPlacement(s.Map(), s.partition)
}

func (s *simulation) isRecovering(node *registertest.Node) bool {
	return !node.Process.IsKilled() && node.Server.IsRecovering(node.Disk.ID, s.partition)
}

// drawNode prefers the voters.
func (s *simulation) drawNode() ring.NodeID {
	if peer := s.faults.GetFocusPeer(); peer.Role == rpc.RoleNode && int(peer.ID) <= len(s.Nodes) && s.World.DrawBool(0.5) {
		return ring.NodeID(peer.ID)
	}
	if voters := s.getPlacement().Voters(); s.World.DrawBool(0.8) {
		return ring.NodeID(voters[s.World.Random.IntN(len(voters))])
	}
	return ring.NodeID(1 + s.World.Random.IntN(len(s.Nodes)))
}

// isWithinFaultModel reports whether at most f nodes, with id, have lost data or are marked down.
func (s *simulation) isWithinFaultModel(id ring.NodeID) bool {
	faultyCount := 0
	for _, node := range s.Nodes {
		if !node.Process.IsKilled() && !s.isRecovering(node) {
			delete(s.hasLostData, node.ID)
		}
		if node.ID == id || s.hasLostData[node.ID] || s.mayBeOmitted(node.ID) {
			faultyCount++
		}
	}
	return faultyCount <= s.partition.Policy().FaultTolerance()
}

// mayBeOmitted reports whether the Map of any live node marks id down.
func (s *simulation) mayBeOmitted(id ring.NodeID) bool {
	for _, node := range s.Nodes {
		if !node.Process.IsKilled() && node.Source.Current().FindNode(id).IsDown {
			return true
		}
	}
	return s.Map().FindNode(id).IsDown
}

func (s *simulation) injectFaults(count int) {
	onNode := func(inject func(ring.NodeID) bool) func() bool { return func() bool { return inject(s.drawNode()) } }
	s.faults.InjectFaults(count, []sim.Fault{
		{Name: "crash_node", Weight: 4, Inject: onNode(s.crashNode)},
		{Name: "pause_node", Weight: 4, Inject: onNode(s.pauseNode)},
		{Name: "cut_links", Weight: 4, Inject: func() bool { return s.faults.CutLinks(rpc.NodePeer(s.drawNode())) }},
		{Name: "split_network", Weight: 1, Inject: s.faults.SplitNetwork},
		{Name: "disrupt_method", Weight: 4, Inject: s.faults.DisruptMethod},
		{Name: "copy_disk", Weight: 4, Inject: onNode(s.copyDisk)},
		{Name: "lose_disk", Weight: 4, Inject: onNode(s.loseDisk)},
		{Name: "cut_power", Weight: 1, Inject: s.cutPower},
		{Name: "change_placement", Weight: 8, Inject: s.changePlacement},
	})
}

func (s *simulation) copyDisk(id ring.NodeID) bool {
	s.images[id] = s.Node(id).Store.Snapshot()
	return true
}

func (s *simulation) markDown(id ring.NodeID) bool {
	if !s.isWithinFaultModel(id) {
		return false
	}
	s.faults.Tracef("mark down node=%d", id)
	s.SetDown(id, true)
	return true
}

func (s *simulation) crashNode(id ring.NodeID) bool {
	s.faults.Tracef("kill node=%d", id)
	s.Kill(id)
	if s.World.DrawBool(0.7) {
		s.Network.ResetConnections(rpc.NodePeer(id))
	}
	if staysDead := s.World.DrawBool(0.3) && s.markDown(id) && s.World.DrawBool(0.3); !staysDead {
		s.faults.ScheduleUndo(func() {
			s.faults.Tracef("restart node=%d", id)
			s.Restart(id)
		})
	}
	return true
}

func (s *simulation) cutPower() bool {
	for _, node := range s.Nodes {
		s.crashNode(node.ID)
	}
	return true
}

func (s *simulation) pauseNode(id ring.NodeID) bool {
	s.faults.Tracef("pause node=%d", id)
	s.Node(id).Process.Pause()
	if s.World.DrawBool(0.2) {
		s.markDown(id)
	}
	s.faults.ScheduleUndo(func() { s.resumeNode(id) })
	return true
}

func (s *simulation) resumeNode(id ring.NodeID) {
	if process := s.Node(id).Process; !process.IsKilled() {
		s.faults.Tracef("resume node=%d", id)
		process.Resume()
		s.SetDown(id, false)
	}
}

func (s *simulation) loseDisk(id ring.NodeID) bool {
	if !s.isWithinFaultModel(id) {
		return false
	}
	s.faults.Tracef("lose disk of node=%d has_image=%v", id, s.images[id] != nil)
	s.hasLostData[id] = true
	s.RestartWithLoss(id, s.images[id])
	return true
}

// changePlacement aborts a move, or starts one that replaces or exchanges some positions.
func (s *simulation) changePlacement() bool {
	placement := s.getPlacement()
	if s.Map().FindRebuildOrder(placement) != nil {
		return false
	}
	if placement.IsJoint() {
		isAborted := s.World.DrawBool(0.4)
		if isAborted {
			s.faults.Tracef("abort move")
			s.Publisher.Publish(catalogtest.AbortMove(s.Map(), s.partition))
		}
		return isAborted
	}
	target := slices.Clone(placement.Current)
	for slices.Equal(target, placement.Current) || s.World.DrawBool(0.5) {
		position, device := s.World.Random.IntN(s.partition.Policy().VoterCount()), ring.DeviceID(1+s.World.Random.IntN(len(s.Nodes)))
		if other := slices.Index(target, device); other >= 0 {
			target[other] = target[position]
		}
		target[position] = device
	}
	s.faults.Tracef("move %v to %v", placement.Current, target)
	s.Publisher.Publish(catalogtest.StartMove(s.Map(), s.partition, target))
	return true
}

func (s *simulation) endFaults() {
	s.faults.Stop()
	for _, node := range s.Nodes {
		s.resumeNode(node.ID)
		if node.Process.IsKilled() && (s.World.DrawBool(0.5) || !s.markDown(node.ID)) {
			s.Restart(node.ID)
		}
	}
}
