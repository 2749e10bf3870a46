package register_test

import (
	"slices"

	"ringstore/internal/catalog/catalogtest"
	"ringstore/internal/register/registertest"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

func (s *simulation) getPlacement() ring.Placement {
	return catalogtest.GetPlacement(s.Map(), s.partition)
}

func (s *simulation) isRecovering(node *registertest.Node) bool {
	return !node.Process.IsKilled() && node.Server.IsRecovering(node.Disk.ID, s.partition)
}

// drawRate returns 0 for half of the seeds, so that each fault also occurs without the others.
func (s *simulation) drawRate(maximum float64) float64 {
	return max(0, 2*s.World.Random.Float64()-1) * maximum
}

func (s *simulation) selectNetworkFaults() {
	n := s.Network
	n.LossRate, n.DuplicationRate, n.FalseSuspicionRate = s.drawRate(0.01), s.drawRate(0.1), s.drawRate(0.3)
	n.StallRate, n.MaxStall = s.drawRate(0.2), 2*s.timeScale
	s.World.TaskStallRate, s.World.MaxTaskStall = s.drawRate(0.05), s.timeScale
	s.Publisher.MaxDelay = s.World.DrawDuration(2 * s.timeScale)
}

// drawNode prefers the voters.
func (s *simulation) drawNode() ring.NodeID {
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
	faults := []func(ring.NodeID){s.crashNode, s.pauseNode, s.cutLinks, s.loseDisk, s.cutPower, s.changePlacement, s.changePlacement}
	faults = slices.DeleteFunc(faults, func(func(ring.NodeID)) bool { return s.World.DrawBool(0.3) })
	faults = append(faults, func(id ring.NodeID) { s.images[id] = s.Node(id).Store.Snapshot() })
	for range count {
		s.World.RunFor(s.World.DrawDuration(2 * s.timeScale))
		faults[s.World.Random.IntN(len(faults))](s.drawNode())
	}
}

func (s *simulation) scheduleUndo(undo func()) {
	s.World.Schedule(s.World.DrawDuration(3*s.timeScale), func() {
		if !s.isStopping {
			undo()
		}
	})
}

func (s *simulation) markDown(id ring.NodeID) bool {
	if !s.isWithinFaultModel(id) {
		return false
	}
	s.tracef("mark down node=%d", id)
	s.SetDown(id, true)
	return true
}

func (s *simulation) crashNode(id ring.NodeID) {
	s.tracef("kill node=%d", id)
	if s.Kill(id); s.World.DrawBool(0.3) && s.markDown(id) && s.World.DrawBool(0.3) {
		return
	}
	s.scheduleUndo(func() {
		s.tracef("restart node=%d", id)
		s.Restart(id)
	})
}

func (s *simulation) cutPower(ring.NodeID) {
	for index, isCut := 0, s.World.DrawBool(0.4); isCut && index < len(s.Nodes); index++ {
		s.crashNode(s.Nodes[index].ID)
	}
}

func (s *simulation) pauseNode(id ring.NodeID) {
	s.tracef("pause node=%d", id)
	s.Node(id).Process.Pause()
	if s.World.DrawBool(0.2) {
		s.markDown(id)
	}
	s.scheduleUndo(func() { s.resumeNode(id) })
}

func (s *simulation) resumeNode(id ring.NodeID) {
	if process := s.Node(id).Process; !process.IsKilled() {
		s.tracef("resume node=%d", id)
		process.Resume()
		s.SetDown(id, false)
	}
}

func (s *simulation) cutLinks(id ring.NodeID) {
	s.tracef("cut links of node=%d", id)
	var peers []rpc.Peer
	for _, node := range s.Nodes {
		peers = append(peers, rpc.NodePeer(node.ID))
	}
	for index := range uint32(gatewayCount) {
		peers = append(peers, rpc.Peer{Role: rpc.RoleGateway, ID: 1001 + index})
	}
	for _, peer := range peers {
		s.Network.SetLinkCut(rpc.NodePeer(id), peer, s.World.DrawBool(0.4))
		s.Network.SetLinkCut(peer, rpc.NodePeer(id), s.World.DrawBool(0.4))
	}
	s.scheduleUndo(s.Network.Heal)
}

func (s *simulation) loseDisk(id ring.NodeID) {
	if s.isWithinFaultModel(id) {
		s.tracef("lose disk of node=%d has_image=%v", id, s.images[id] != nil)
		s.hasLostData[id] = true
		s.RestartWithLoss(id, s.images[id])
		s.counts["loss"]++
	}
}

// changePlacement aborts a move, or starts one that replaces or exchanges some positions.
func (s *simulation) changePlacement(ring.NodeID) {
	placement := s.getPlacement()
	if placement.IsJoint() {
		if s.World.DrawBool(0.4) {
			s.tracef("abort move")
			s.Publisher.Publish(catalogtest.AbortMove(s.Map(), s.partition))
		}
		return
	}
	target := slices.Clone(placement.Current)
	for slices.Equal(target, placement.Current) || s.World.DrawBool(0.5) {
		position, device := s.World.Random.IntN(s.partition.Policy().VoterCount()), ring.DeviceID(1+s.World.Random.IntN(len(s.Nodes)))
		if other := slices.Index(target, device); other >= 0 {
			target[other] = target[position]
		}
		target[position] = device
	}
	s.tracef("move %v to %v", placement.Current, target)
	s.Publisher.Publish(catalogtest.StartMove(s.Map(), s.partition, target))
}

func (s *simulation) endFaults() {
	s.tracef("end faults")
	n := s.Network
	n.LossRate, n.DuplicationRate, n.FalseSuspicionRate, n.StallRate, s.World.TaskStallRate = 0, 0, 0, 0, 0
	n.Heal()
	for _, node := range s.Nodes {
		if s.resumeNode(node.ID); node.Process.IsKilled() && (s.World.DrawBool(0.5) || !s.markDown(node.ID)) {
			s.Restart(node.ID)
		}
	}
}
