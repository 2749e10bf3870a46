package controller

import (
	"errors"
	"slices"
	"strconv"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

func (c *controller) checkReadiness() error {
	if c.isDiskStalled() {
		return errDiskStalled
	}
	if !c.isAdmitted.Load() {
		return errors.New("catching up with the leader")
	}
	if !slices.Contains(c.listVoterIDs(), c.id) {
		return errors.New("waiting for the leader to grant a vote")
	}
	if _, leaderID := c.raft.LeaderWithID(); leaderID == "" {
		return errors.New("no leader")
	}
	return nil
}

// collectMetrics adds the state of the controller to samples. Only the leader adds that of the cluster.
func (c *controller) collectMetrics(samples telemetry.Samples) {
	samples = samples.WithLabel("cluster_id", c.options.Credentials.ClusterID()).WithLabel("controller_id", strconv.Itoa(int(c.id)))
	c.options.Credentials.CollectMetrics(samples)
	l, m := c.leader.Load(), c.machine.getMap()
	samples.AddFlag("controller_leader", "Whether this controller leads.", l != nil)
	samples.AddFlag("controller_voter", "Whether this controller has caught up since it started, and can write.",
		c.isAdmitted.Load() && !c.isDiskStalled())
	samples.AddGauge("controller_revision", "Catalog revision that this controller has applied.", float64(m.Revision))
	if l == nil {
		return
	}
	status := l.describeCluster()
	samples.AddFlag("cluster_halted", "Whether the controllers refuse changes because their state is lost or disputed.", status.IsHalted())
	if m.Revision > 0 {
		collectStatusMetrics(samples, status)
		collectAvailabilityMetrics(samples, m, status)
	}
}

func collectStatusMetrics(samples telemetry.Samples, status *controlapi.Status) {
	samples.AddGauge("cluster_version", "Active cluster version.", float64(status.ClusterVersion))
	samples.AddGauge("cluster_ring_epoch", "Current ring epoch.", float64(status.Epoch))
	samples.AddGauge("cluster_nodes_up", "Nodes that send heartbeats.", float64(status.UpNodeCount))
	samples.AddGauge("cluster_nodes_down", "Nodes that are marked down and still needed.", float64(status.DownNodeCount))
	samples.AddGauge("cluster_moving_partitions", "Partitions that move or wait to move.", float64(status.MovingPartitionCount))
	samples.AddGauge("cluster_recovering_partitions", "Partition replicas that do not vote yet.",
		float64(status.Statistics.RecoveringPartitionCount))
	samples.AddGauge("cluster_scanning_partitions", "Partitions whose copies repair has not confirmed.",
		float64(status.Statistics.ScanningPartitionCount))
	samples.AddGauge("cluster_degraded_objects", "Objects below full redundancy.", float64(status.Statistics.DegradedObjectCount))
	samples.AddGauge("cluster_lost_objects", "Objects with too few copies to be read.", float64(status.Statistics.LostObjectCount))
	samples.AddGauge("cluster_transition_backlog_bytes", "Size of the replicated versions whose transitions are due.",
		float64(status.Statistics.Transitions.ByteCount))
	samples.AddGauge("cluster_time_lag_seconds", "Median wall clock minus cluster time.",
		float64(status.ReferenceTime-status.ClusterTime)/1000)
	samples.AddFlag("cluster_removals_paused", "Whether removals are paused.", status.AreRemovalsPaused)
	samples.AddFlag("cluster_breaker_tripped", "Whether the cluster's circuit breaker has tripped.", status.IsClusterBreakerTripped)
	samples.AddGauge("cluster_tripped_tenant_breakers", "Tenants whose circuit breaker has tripped.", float64(len(status.TrippedTenants)))
	samples.AddCounter("cluster_refused_removals_total", "Removal requests that nodes or controllers refused.", status.RefusedRemovalCount)
	collectRepairMetrics(samples, status)
}

func collectRepairMetrics(samples telemetry.Samples, status *controlapi.Status) {
	var silentCount, unservedCount, overdueAuditCount float64
	var corruptCount int64
	for _, node := range status.Nodes {
		if node.IsDown || node.IsDrained() {
			continue
		}
		silentCount += float64(min(len(node.Repair.SilentRoles), 1))
		unservedCount += float64(min(len(node.Repair.UnservedRoles), 1))
		for _, device := range node.Devices {
			if !device.IsRemoved {
				corruptCount = max(corruptCount, device.CorruptCopyCount)
			}
			if device.NeedsAudit() {
				overdueAuditCount++
			}
		}
	}
	samples.AddGauge("cluster_silent_daemons", "Nodes whose own daemon has stopped polling.", silentCount)
	samples.AddGauge("cluster_unserved_nodes", "Nodes whose daemon is silent, and for which no other daemon works.", unservedCount)
	samples.AddGauge("cluster_overdue_surveys", "Partitions whose weekly survey is over a week late.",
		float64(status.Redundancy.OverduePartitionCount))
	samples.AddGauge("cluster_overdue_audits", "Devices in use on which no audit has ended for audit-period.", overdueAuditCount)
	samples.AddGauge("cluster_max_corrupt_copies", "Most corrupt copies found on one device since its start.", float64(corruptCount))
}

func collectAvailabilityMetrics(samples telemetry.Samples, m *catalog.Map, status *controlapi.Status) {
	var offlineCount, withoutQuorumCount, waitingCount float64
	isIntact, mayAwaitVoter := status.MakeIntactTest(m), status.MakeAwaitedVoterTest(m)
	for device := range m.AllDevices() {
		if device.IsOffline && !device.IsRemoved {
			offlineCount++
		}
	}
	for placement := range m.AllPlacements() {
		if !placement.HasQuorum(isIntact) {
			withoutQuorumCount++
		}
		if mayAwaitVoter(placement) {
			waitingCount++
		}
	}
	samples.AddGauge("cluster_offline_devices", "Devices that their node cannot use, and that are not removed.", offlineCount)
	samples.AddGauge("cluster_partitions_without_quorum", "Partitions with too few voters that are up with their data.", withoutQuorumCount)
	samples.AddGauge("cluster_partitions_awaiting_voters", "Partitions whose recovery may wait for a voter that is down.", waitingCount)
}
