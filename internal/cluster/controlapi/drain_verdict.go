package controlapi

import "slices"

// IsDrained reports whether all devices of the node are drained. That covers only the objects of which they hold copies.
func (n NodeStatus) IsDrained() bool {
	return !slices.ContainsFunc(n.Devices, func(device DeviceStatus) bool { return !device.IsDrained })
}

// IsPermanentlyDrained excludes a drained device that is only out, which gets partitions again as soon as it runs.
func (d DeviceStatus) IsPermanentlyDrained() bool {
	return d.IsDrained && (d.IsRemoved || d.Weight == 0)
}

// FindRedundancyObstacle says why s does not prove that all data is fully redundant on the listed devices, or returns "" if it does.
// Every "safe to switch off" and "safe to detach" requires "". The counts prove nothing about a device that is down or silent.
func (s *Status) FindRedundancyObstacle() string {
	for _, node := range s.Nodes {
		for _, device := range node.Devices {
			switch {
			case device.PartitionCount == 0:
			case node.IsDown || device.IsOffline:
				return node.Name + "/" + device.Name + " is down and still has partitions"
			case !node.HasHeartbeat:
				return node.Name + " has sent no new heartbeat"
			case len(node.UnreachablePeers) > 0:
				return node.Name + " cannot reach " + node.UnreachablePeers[0]
			case node.Repair.InspectedRevision < s.Redundancy.DeviceRevision:
				return "repair has not checked the recent writes of " + node.Name
			}
		}
	}
	switch {
	case s.IsHalted():
		return "the state of the controllers is not reliable"
	case s.Statistics.LostObjectCount+s.Statistics.DegradedObjectCount+s.Redundancy.MisplacedObjectCount > 0:
		return "some objects lack a copy on a primary"
	case s.Statistics.ScanningPartitionCount+s.Statistics.RecoveringPartitionCount > 0:
		return "the copies of some partitions are not confirmed yet"
	}
	return ""
}

// UpdateDrainVerdicts derives IsSafeToSwitchOff of each node from the other fields of s.
func (s *Status) UpdateDrainVerdicts() {
	isRedundant := s.FindRedundancyObstacle() == ""
	isNeeded := func(device DeviceStatus) bool { return !device.IsPermanentlyDrained() }
	for index := range s.Nodes {
		s.Nodes[index].IsSafeToSwitchOff = isRedundant && !slices.ContainsFunc(s.Nodes[index].Devices, isNeeded)
	}
}
