package register

import (
	"cmp"
	"slices"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
)

// offerInterval separates the passes over the partitions that no other primary has taken.
const offerInterval = handBackDelay / 2

func (s *Server) shedsCoordination(device ring.DeviceID) bool {
	return s.environment.FindLoadLevel(s.environment.Maps.Current(), device) >= loadsignal.LevelCoordination
}

func (s *Server) runShedding() {
	for ; !s.isResigned.Load(); s.environment.Runtime.Sleep(loadsignal.TickInterval) {
		s.offerPartitionsOfSlowDevices()
	}
}

// offerPartitionsOfSlowDevices lets primaries that are not slow take over. A slow device still takes a partition that has no
// coordinator, and keeps it until then, so an overload of all devices causes no election.
func (s *Server) offerPartitionsOfSlowDevices() {
	runtime := s.environment.Runtime
	for _, d := range s.devices.ListValues() {
		d.wasRecentlySlow.Store(s.environment.Load.WasRecentlySlow(uint32(d.ID)))
		if !s.shedsCoordination(d.ID) || d.isOffering.Swap(true) {
			continue
		}
		runtime.Go(func() {
			replicas := d.listReplicas(holdsBallot)
			// Every write to a bucket waits for the coordinator of its listing shard, which is in a hot partition.
			slices.SortStableFunc(replicas, func(a, b *replica) int { return cmp.Compare(a.partition.Policy(), b.partition.Policy()) })
			sched.ForEach(runtime, len(replicas), backgroundConcurrency, func(index int) {
				if c := replicas[index].coordinator.Load(); c != nil && c.IsCurrent() && s.shedsCoordination(d.ID) {
					c.offerToFasterPrimary()
				}
			})
			runtime.Sleep(offerInterval)
			d.isOffering.Store(false)
		})
	}
}

func (c *coordinator) offerToFasterPrimary() {
	environment := c.server.environment
	for _, primary := range c.placement.Current[:c.placement.Partition.Policy().QuorumSize()] {
		m := environment.Maps.Current()
		if primary == c.ballot.Device || !environment.IsReachable(m, primary) || environment.FindLoadLevel(m, primary) > loadsignal.LevelNone {
			continue
		}
		request := &header{Route: m.MakeRoute(c.placement, primary)}
		status, err := quorum.CallDevice(environment, statusMethod, request.Route, request, environment.Runtime.Now().Add(callTimeout))
		if err == nil && !status.IsSlow && c.IsCurrent() && c.offerPartition(primary) {
			return
		}
	}
}
