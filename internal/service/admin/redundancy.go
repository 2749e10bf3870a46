package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

const (
	// maxCorruptCopyCount is the number of corrupt copies, since its start, above which a device is flagged.
	maxCorruptCopyCount = 16
	// heartbeatTimeout bounds the wait for a new heartbeat of every node.
	heartbeatTimeout      = 3 * controlapi.HeartbeatInterval
	heartbeatPollInterval = controlapi.HeartbeatInterval / 5
)

// GetFreshStatus returns a Status in which only the nodes that have reported since the given time have HasHeartbeat.
// A node that has just stopped, for example for a new disk, is not marked down yet, so an older heartbeat proves nothing.
func (c *Client) GetFreshStatus(ctx context.Context, since time.Time) (status *controlapi.Status, err error) {
	err = PollUntil(ctx, heartbeatPollInterval, func() (isDone bool, err error) {
		maxAge := time.Since(since)
		if status, err = c.GetStatus(); err != nil {
			return true, err
		}
		return DiscardOldHeartbeats(status, maxAge) == 0 || maxAge > heartbeatTimeout, nil
	})
	return status, err
}

// DiscardOldHeartbeats clears HasHeartbeat of the nodes that are up and whose heartbeat is older than maxAge.
// It then derives IsSafeToSwitchOff again.
func DiscardOldHeartbeats(status *controlapi.Status, maxAge time.Duration) (discardedCount int) {
	for index := range status.Nodes {
		if node := &status.Nodes[index]; node.HasHeartbeat && !node.IsDown && !isRetired(*node) && node.HeartbeatAge >= maxAge {
			node.HasHeartbeat = false
			discardedCount++
		}
	}
	status.UpdateDrainVerdicts()
	return discardedCount
}

func countMatching(devices ring.List, isMatch func(ring.DeviceID) bool) (count int) {
	for _, device := range devices {
		if isMatch(device) {
			count++
		}
	}
	return count
}

// assessPlacements judges failures by partition, so failed devices that share none do not add up.
func (r *Report) assessPlacements(m *catalog.Map) {
	var withoutCopies, withoutQuorum, withoutSecondPrimary []string
	for placement := range m.AllPlacements() {
		if countMatching(placement.BlobPrimaries(), m.IsDeviceDown) > placement.Partition.Policy().FaultTolerance() {
			withoutCopies = append(withoutCopies, placement.Partition.String())
		}
		if !m.HasQuorum(placement) {
			withoutQuorum = append(withoutQuorum, placement.Partition.String())
		} else if lacksSecondPrimary(m, placement, m.IsDeviceDown) {
			withoutSecondPrimary = append(withoutSecondPrimary, placement.Partition.String())
		}
	}
	r.addNames(HealthCritical, "too_many_failures", "partitions with so many failed primaries that objects may be unreadable", withoutCopies,
		"bring their nodes back with their disks; do not erase any of them")
	r.addNames(HealthCritical, "no_quorum", "partitions without a quorum, which answer 503", withoutQuorum,
		"restart their nodes; only if the disks are lost permanently, start them with empty ones and run `ringstore status` again"+
			r.describeRevokedNodeStep())
	r.addNames(HealthDegraded, "no_second_primary", "partitions without a second primary, where conditional writes get 503",
		withoutSecondPrimary, "bring back one of their nodes or devices; `ringstore partition show PARTITION` names them")
}

func (r *Report) assessSurveys() {
	r.addCount(HealthDegraded, "scanning", "partitions whose copies repair has not confirmed since a failure, restart or move",
		r.Statistics.ScanningPartitionCount, "wait for 0 before stopping another node")
	r.addCount(HealthAttention, "surveys_overdue", "partitions whose weekly survey is over a week late", r.Redundancy.OverduePartitionCount,
		"look for failed passes in `ringstore daemon list`")
	if r.Health < HealthDegraded {
		action := "repair moves them once their primaries answer; if the count does not fall, look for a slow or stopped node"
		if slices.ContainsFunc(r.Findings, func(finding Finding) bool { return finding.Code == "devices_full" }) {
			action = "if the count does not fall, check that every device has free space"
		}
		r.addCount(HealthAttention, "misplaced_objects", "objects with a copy on a handoff in place of its primary",
			r.Redundancy.MisplacedObjectCount, action)
	}
}

func (r *Report) assessDaemons() {
	var substituted, unserved, uninspected, corrupt, unaudited []string
	for _, node := range r.Nodes {
		if node.IsDown || !node.HasHeartbeat || isRetired(node) {
			continue
		}
		if roles := node.Repair.UnservedRoles; len(roles) > 0 {
			unserved = append(unserved, fmt.Sprintf("%s (%s)", node.Name, strings.Join(roles, " ")))
		} else if len(node.Repair.SilentRoles) > 0 {
			substituted = append(substituted, node.Name)
		}
		hasPartitions := slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool { return device.PartitionCount > 0 })
		if hasPartitions && node.Repair.InspectedRevision < r.Redundancy.DeviceRevision {
			uninspected = append(uninspected, node.Name)
		}
		for _, device := range node.Devices {
			if device.NeedsAudit() {
				unaudited = append(unaudited, node.Name+"/"+device.Name)
			}
			if device.CorruptCopyCount > maxCorruptCopyCount && !device.IsRemoved && !device.IsOffline {
				corrupt = append(corrupt, fmt.Sprintf("%s/%s (%d)", node.Name, device.Name, device.CorruptCopyCount))
			}
		}
	}
	if r.Health < HealthDegraded {
		// An order to add, remove or reweight a device is a change too, so the text must not report a failure.
		action := "run `ringstore status` again in a few seconds"
		if r.MovingPartitionCount > 0 {
			action = "this is expected while partitions move; `ringstore ring progress --wait` waits for them"
		}
		r.addNames(HealthAttention, "uninspected_writes", "nodes whose recent writes repair is still checking after a change of the devices",
			uninspected, action)
	}
	r.addNames(HealthAttention, "daemon_work_unserved", "nodes whose daemon is silent, and for which no other daemon works yet", unserved,
		"resume or restart each daemon")
	r.addNames(HealthOK, "daemons_silent", "nodes whose daemon is silent, and for which another daemon works", substituted,
		"resume or restart each daemon")
	r.addNames(HealthAttention, "audit_overdue", "devices whose copies were not all verified within audit-period", unaudited,
		"check the job `audit` with `ringstore daemon list NODE`; if it runs, lower the load on the disk or raise audit-period")
	r.addNames(HealthAttention, "devices_corrupt", "devices on which many corrupt copies were found", corrupt,
		"repair rebuilds the copies; run `ringstore device remove NODE DEVICE` and replace the disk")
}
