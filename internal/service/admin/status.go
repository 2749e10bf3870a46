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
	// toleratedNodeCount is the number of nodes whose loss every acknowledged write survives.
	toleratedNodeCount = 2
	fullDevicePercent  = 85
	maxClusterTimeLag  = 10 * time.Minute
	maxListedNameCount = 5
)

// Health is the severity of a Finding, or the highest one of a cluster.
type Health uint8

// The severities, in rising order.
const (
	HealthOK Health = iota
	// HealthAttention means that redundancy is full, but something awaits an operator.
	HealthAttention
	// HealthDegraded means that some data is short of full redundancy.
	HealthDegraded
	// HealthCritical means that some data may be unavailable or is lost.
	HealthCritical
)

func (h Health) String() string { return [...]string{"ok", "attention", "degraded", "critical"}[h] }

// MarshalText implements encoding.TextMarshaler.
func (h Health) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// Finding is one condition of the cluster and what to do about it.
type Finding struct {
	Severity Health `json:"severity"`
	// Code is stable, for scripts and alerts.
	Code    string `json:"code"`
	Message string `json:"message"`
	Action  string `json:"action"`
}

// Report is the controllers' view of the cluster with its assessment.
type Report struct {
	Health Health `json:"health"`
	// Findings is ordered by falling severity.
	Findings []Finding `json:"findings"`
	Space    Space     `json:"space"`
	// Classes is empty unless some device has a class.
	Classes []ClassSpace `json:"device_classes,omitempty"`
	// FaultTolerance is nil without a ring, and while the controllers are halted.
	FaultTolerance *FaultTolerance `json:"fault_tolerance,omitempty"`
	// WaitingPartitions answer 503 until a voter that is down answers or is declared lost.
	WaitingPartitions []ring.PartitionID `json:"-"`
	// LostPartitions answer 503 because too few of their voters have their data.
	LostPartitions []ring.PartitionID `json:"-"`
	*controlapi.Status
}

// Space sums the devices that take new data.
type Space struct {
	UsedBytes     int64 `json:"used_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"`
}

func sumSpace(nodes []controlapi.NodeStatus, isSelected func(controlapi.DeviceStatus) bool) (space Space) {
	for _, node := range nodes {
		for _, device := range node.Devices {
			if !device.IsEmptied() && isSelected(device) {
				space.UsedBytes, space.CapacityBytes = space.UsedBytes+device.UsedBytes, space.CapacityBytes+device.CapacityBytes
			}
		}
	}
	return space
}

// GetReport assesses the current state of the cluster.
func (c *Client) GetReport(ctx context.Context) (*Report, error) {
	status, err := c.GetStatus()
	if err != nil {
		return nil, err
	}
	return c.AssessStatus(ctx, status)
}

// AssessStatus calls BuildReport and ConfirmFaultTolerance with the current catalog.
func (c *Client) AssessStatus(ctx context.Context, status *controlapi.Status) (*Report, error) {
	if status.Revision == 0 || status.IsHalted() {
		return Assess(status, catalog.NewMap()), nil
	}
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	report := BuildReport(connection.Environment, status)
	report.ConfirmFaultTolerance(connection.Environment)
	return report, nil
}

// BuildReport is Assess with the findings that need requests to nodes. The Map of environment must be
// at least as new as status. It follows the rules of package sched, so the simulation checks its verdict.
func BuildReport(environment catalog.Environment, status *controlapi.Status) *Report {
	report := Assess(status, environment.Maps.Current())
	partitions := inspectDoubtfulQuorums(environment, status)
	report.addAwaitedVoters(partitions)
	report.addWaitingRebuilds(partitions)
	report.addLostQuorums(KeepLostQuorums(partitions))
	report.addUndecidedKeys(environment)
	report.addTargets(inspectTargets(environment))
	return report
}

// Assess derives the findings from status and a Map of about the same revision.
func Assess(status *controlapi.Status, m *catalog.Map) *Report {
	r := &Report{Status: status, Findings: []Finding{}, Space: sumSpace(status.Nodes, func(controlapi.DeviceStatus) bool { return true })}
	if status.IsHalted() {
		r.assessHalt()
		r.assessControllers()
		r.assessRaftGroup()
		return r
	}
	if status.Revision == 0 {
		r.addFinding(HealthAttention, "not_initialized", fmt.Sprintf("the cluster is not initialized; %d nodes have joined",
			len(status.PendingNodes)), "run `ringstore cluster init`, or `ringstore controller restore` if it has existed before")
		return r
	}
	r.assessNodes()
	r.assessSlowNodes()
	r.assessTopology()
	r.assessClasses(m)
	r.assessFaultTolerance(m)
	r.assessControllers()
	r.assessRaftGroup()
	r.assessRedundancy(m)
	r.assessSurveys()
	r.assessDaemons()
	r.assessControls(m)
	r.assessUnconfirmedBuckets(m)
	r.assessEncryption()
	r.sortFindings()
	return r
}

func (r *Report) sortFindings() {
	slices.SortStableFunc(r.Findings, func(a, b Finding) int { return int(b.Severity) - int(a.Severity) })
}

func (r *Report) addFinding(severity Health, code, message, action string) {
	r.Health = max(r.Health, severity)
	r.Findings = append(r.Findings, Finding{severity, code, message, action})
}

func (r *Report) addCount(severity Health, code, label string, count int64, action string) {
	if count > 0 {
		r.addFinding(severity, code, fmt.Sprintf("%s: %d", label, count), action)
	}
}

func (r *Report) addNames(severity Health, code, label string, names []string, action string) {
	if omittedCount := len(names) - maxListedNameCount; omittedCount > 0 {
		names = append(names[:maxListedNameCount:maxListedNameCount], fmt.Sprintf("and %d more", omittedCount))
	}
	if len(names) > 0 {
		r.addFinding(severity, code, label+": "+strings.Join(names, ", "), action)
	}
}

func (r *Report) assessNodes() {
	var down, silent, offline, full, draining []string
	outageSeverity := HealthAttention
	for _, node := range r.Nodes {
		if isRetired(node) {
			continue
		}
		if node.IsDown && !node.IsUnreachable {
			down = append(down, node.Name)
		} else if !node.HasHeartbeat {
			silent = append(silent, node.Name)
		}
		for _, device := range node.Devices {
			name := node.Name + "/" + device.Name
			if (node.IsDown || device.IsOffline) && device.PartitionCount > 0 {
				outageSeverity = HealthDegraded
			}
			switch {
			case node.IsDown, device.IsRemoved && device.IsDrained:
			case device.IsOffline:
				if !device.IsRemoved || device.PartitionCount > 0 {
					offline = append(offline, name)
				}
			case device.IsRemoved:
				draining = append(draining, name)
			case device.CapacityBytes > 0 && device.UsedBytes >= device.CapacityBytes/100*fullDevicePercent:
				full = append(full, name)
			}
		}
	}
	r.addNames(outageSeverity, "nodes_down", "nodes down", down, "restart each, or run `ringstore node remove NAME` if it will not return")
	r.addNames(outageSeverity, "devices_offline", "devices offline", offline,
		"read the node's log: a device whose disk hangs restarts when the disk answers; otherwise "+
			"replace the disk, create the file allow-empty on it and run `ringstore device start NODE DEVICE`, "+
			"or run `ringstore device remove NODE DEVICE`")
	r.addNames(HealthAttention, "no_heartbeat", "counts are incomplete; nodes that have not reported yet", silent,
		"run `ringstore status` again in a few seconds")
	r.addNames(HealthAttention, "devices_full", fmt.Sprintf("devices over %d%% full", fullDevicePercent), full,
		"run `ringstore join node`, `ringstore device add` or `ringstore device reweight`")
	r.addNames(HealthOK, "draining", "devices draining", draining,
		"keep each node running until `ringstore node progress NAME` says that it is safe")
}

func (r *Report) assessControllers() {
	var absent, skewed []string
	for _, controller := range r.Controllers {
		if !controller.IsReachable || !controller.IsVoter {
			absent = append(absent, controller.Address)
		}
		if controller.HasClockSkew {
			skewed = append(skewed, controller.Address)
		}
	}
	r.addNames(HealthAttention, "controller_clock_skew", "controllers whose clock is over 1 h from the median",
		skewed, "correct the clocks of their hosts: they may refuse connections, and they do not lead")
	r.addNames(HealthAttention, "controllers_down", "controllers that are down or catching up", absent,
		"restart them: without a majority, node starts, catalog changes and removals wait")
}

// isRetired reports whether node was removed and the cluster expects nothing more from it.
func isRetired(node controlapi.NodeStatus) bool {
	return (node.IsDown || node.IsDrained()) && !slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool {
		return !device.IsRemoved || device.PartitionCount > 0
	})
}

func (r *Report) assessRedundancy(m *catalog.Map) {
	r.addCount(HealthCritical, "lost_objects", "objects with too few copies to be read", r.Statistics.LostObjectCount,
		"bring back every missing disk, then run `ringstore verify` to name them; upload again or delete those that stay lost "+
			"and whose GET fails, after `ringstore removals drop-lost-pages` if a delete gets 503; "+
			"delete none in a replicated bucket, because that removes the intact copy at the other site")
	r.assessPlacements(m)
	degradedLabel := "objects short of full redundancy"
	if r.Redundancy.IsDegradedCountEstimated {
		degradedLabel += ", estimated"
	}
	r.addCount(HealthDegraded, "degraded_objects", degradedLabel, r.Statistics.DegradedObjectCount,
		"if the count does not fall, check that the daemons are running")
	r.addCount(HealthDegraded, "recovering", "partition replicas catching up after a restart", r.Statistics.RecoveringPartitionCount,
		"wait for 0 before restarting another node")
	if m.Rings[ring.Hot] == nil {
		r.addFinding(HealthAttention, "too_few_nodes", fmt.Sprintf("no bucket can exist with fewer than %d nodes", ring.Hot.MinListLength()),
			"run `ringstore join node` on more hosts")
	}
}

func (r *Report) assessControls(m *catalog.Map) {
	removals := describeRemovals(r.Status, m)
	const breakerAction = "review the lifecycle rules and `ringstore purge list`, then run `ringstore breaker reset`"
	if removals.IsClusterBreakerTripped {
		r.addFinding(HealthAttention, "cluster_breaker",
			"the cluster's circuit breaker has stopped expiry and purges, and frozen the trash", breakerAction)
	}
	r.addNames(HealthAttention, "tenant_breakers",
		"tenants whose circuit breaker has stopped expiry and purges, and frozen the trash", removals.TrippedTenants, breakerAction)
	if removals.ArePaused {
		r.addFinding(HealthAttention, "removals_paused", "removals are paused, so no space is freed", "run `ringstore removals resume`")
	}
	if m.Settings.GetRepairSharePercent() == 0 {
		r.addFinding(HealthAttention, "moves_paused", "repair-share-percent is 0, so only partitions without a margin move",
			"run `ringstore settings set repair-share-percent=100`")
	}
	if r.HasHeldMoves {
		r.addFinding(HealthAttention, "moves_held", "an abort holds partition moves back", "run `ringstore ring resume`")
	}
	if lag := time.Duration(r.ReferenceTime-r.ClusterTime) * time.Millisecond; lag > maxClusterTimeLag {
		lag = lag.Round(time.Second)
		r.addFinding(HealthAttention, "time_lag", fmt.Sprintf("cluster time is %v behind, which delays expiry", lag),
			fmt.Sprintf("check the controllers' clocks, then run `ringstore time step %v`", lag))
	}
	if lead := time.Duration(r.ClusterTime-r.ReferenceTime) * time.Millisecond; lead > maxClusterTimeLag {
		r.addFinding(HealthAttention, "time_ahead", fmt.Sprintf("cluster time is %v ahead of the controllers' clocks, and stands still: "+
			"nothing ages, and earlier retention dates are refused", lead.Round(time.Second)), "correct the clocks if they are behind, or wait")
	}
	var purging []string
	for bucket := range m.AllBucketsByName() {
		if bucket.State == catalog.BucketPurging {
			purging = append(purging, bucket.Name)
		}
	}
	r.addNames(HealthOK, "purging", "buckets under a purge order", purging, "if that is a mistake, run `ringstore purge cancel`")
	r.addCount(HealthOK, "moving", "partitions to move", int64(r.MovingPartitionCount), "follow them with `ringstore ring progress --wait`")
}
