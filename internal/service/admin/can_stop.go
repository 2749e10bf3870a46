package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

// StopSelector names nodes, or all nodes of a zone or site.
type StopSelector struct {
	Names []string
	Zone  string
	// Devices, unless it is empty, names the only devices of those nodes that stop.
	Devices []string
	// reservedDevices may be stopped by concurrent commands.
	reservedDevices ring.List
}

// StopVerdict says whether all objects stay readable and writable while some nodes are stopped.
type StopVerdict struct {
	CanStop bool     `json:"can_stop"`
	Nodes   []string `json:"nodes"`
	// PartitionCount counts the partitions that list a device of Nodes.
	PartitionCount int       `json:"partitions"`
	Obstacles      []Finding `json:"obstacles"`
	// SinglePrimaryCount counts those of the partitions that would refuse conditional writes, for lack of a second record primary.
	SinglePrimaryCount int `json:"partitions_without_conditional_writes"`
}

// SurveySource returns the controllers' evidence. *controlapi.Client implements it.
type SurveySource interface {
	ExchangeSurveys(exchange *controlapi.SurveyExchange) (*controlapi.SurveyList, error)
}

// CheckStop calls JudgeStop with heartbeats from after since.
func (c *Client) CheckStop(ctx context.Context, selector StopSelector, since time.Time) (*StopVerdict, error) {
	status, err := c.GetFreshStatus(ctx, since)
	if err != nil {
		return nil, err
	}
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return JudgeStop(connection.Environment, c, status, selector)
}

func (s StopSelector) resolveNodes(m *catalog.Map) (nodes []*catalog.Node, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(s.Names))) {
		nodes = append(nodes, m.FindNodeByName(name))
		if nodes[len(nodes)-1] == nil {
			return nil, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist", name)
		}
		if err := checkDeviceNames(m, nodes[len(nodes)-1], s.Devices); err != nil {
			return nil, err
		}
	}
	for node := range m.AllNodes() {
		// A removed node may still run and hold partitions after another has taken its name.
		isInZone := s.Zone != "" && (node.Zone == s.Zone || ring.GetSite(node.Zone) == s.Zone)
		isSelected := isInZone || len(s.Devices) == 0 && slices.Contains(s.Names, node.Name)
		if isSelected && !node.IsRevoked && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, rpc.Errorf(rpc.CodeNotFound, "zone=%q has no node", s.Zone)
	}
	return nodes, nil
}

// stopJudge holds what JudgeStop knows of the nodes.
type stopJudge struct {
	m *catalog.Map
	// isDoubtful holds the nodes that are not marked down, but may not vote or may have uninspected writes.
	isStopping, isDoubtful map[ring.NodeID]bool
	isIncomplete           map[ring.PartitionID]bool
	hasMisplacedObjects    bool
	deviceNames            []string
	reservedDevices        ring.List
	isFull                 map[ring.DeviceID]bool
}

// JudgeStop judges each partition that lists a selected node, or of which one holds copies. The Map of environment must be at least
// as new as status. It follows the rules of package sched.
func JudgeStop(
	environment catalog.Environment, source SurveySource, status *controlapi.Status, selector StopSelector,
) (*StopVerdict, error) {
	stack := client.NewStack(environment)
	return computeStopVerdict(environment, source, status, selector, makeChangeInspector(stack), makeCopyProber(stack))
}

func computeStopVerdict(
	environment catalog.Environment, source SurveySource, status *controlapi.Status, selector StopSelector, inspect changeInspector,
	mayHoldCopies copyProber,
) (*StopVerdict, error) {
	j := stopJudge{
		m: environment.Maps.Current(), isStopping: map[ring.NodeID]bool{}, isDoubtful: map[ring.NodeID]bool{},
		isIncomplete: map[ring.PartitionID]bool{}, hasMisplacedObjects: status.Redundancy.MisplacedObjectCount > 0,
		deviceNames: selector.Devices, reservedDevices: selector.reservedDevices, isFull: map[ring.DeviceID]bool{},
	}
	nodes, err := selector.resolveNodes(j.m)
	if err != nil {
		return nil, err
	}
	verdict := &StopVerdict{}
	for _, node := range nodes {
		verdict.Nodes, j.isStopping[node.ID] = append(verdict.Nodes, node.Name), true
	}
	j.inspectNodes(environment, status)
	var affected, unlisted []ring.Placement
	var unavailable, unconfirmed []string
	for batch := range slices.Chunk(slices.Collect(j.m.AllPlacements()), controlapi.MaxSurveyListLength) {
		exchange := &controlapi.SurveyExchange{}
		for _, placement := range batch {
			exchange.Queries = append(exchange.Queries, placement.Partition)
		}
		list, err := source.ExchangeSurveys(exchange)
		if err != nil {
			return nil, fmt.Errorf("fetch the surveys: %w", err)
		}
		for index, placement := range batch {
			if !slices.ContainsFunc(placement.Devices(), j.isDeviceStopping) {
				if !j.isConfirmed(placement, list.Surveys[index]) {
					unlisted = append(unlisted, placement)
				}
				continue
			}
			affected = append(affected, placement)
			if lacksSecondPrimary(j.m, placement, j.isDeviceStopping) {
				verdict.SinglePrimaryCount++
			}
			if !j.staysAvailable(placement) {
				unavailable = append(unavailable, placement.Partition.String())
			} else if !j.isConfirmed(placement, list.Surveys[index]) {
				unconfirmed = append(unconfirmed, placement.Partition.String())
			}
		}
	}
	if len(unavailable)+len(unconfirmed) == 0 {
		unconfirmed = j.listEndangeredPartitions(environment.Runtime, affected, inspect)
	}
	r := Report{Findings: []Finding{}}
	r.addNames(HealthCritical, "too_few_devices", "partitions that would have too few devices to read or write", unavailable,
		"stop fewer nodes at once, or first bring back the nodes that are down and free the devices that are full")
	r.addNames(HealthDegraded, "unconfirmed", "partitions that lack copies, or whose copies are not confirmed", unconfirmed,
		"wait for repair; `ringstore status` shows its progress")
	r.addNames(HealthDegraded, "undrained", "draining devices whose copies are not verified elsewhere yet",
		j.listUndrainedDevices(), "wait for `ringstore node progress NAME`")
	if len(r.Findings) == 0 {
		r.addNames(HealthDegraded, "unlisted_copies", "devices that may hold the only copies of an unconfirmed partition that they have left",
			j.listUnlistedHolders(environment.Runtime, unlisted, mayHoldCopies), "wait for repair; `ringstore status` shows its progress")
	}
	verdict.CanStop, verdict.PartitionCount, verdict.Obstacles = len(r.Findings) == 0, len(affected), r.Findings
	return verdict, nil
}

func (j *stopJudge) inspectNodes(environment catalog.Environment, status *controlapi.Status) {
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node controlapi.NodeStatus) bool { return node.IsDown })
	partitions, errs := make([][]ring.PartitionID, len(nodes)), make([]error, len(nodes))
	sched.ForEach(environment.Runtime, len(nodes), nodeQueryConcurrency, func(index int) {
		// A partition with unconfirmed objects counts only as scanning.
		node, gauges := nodes[index], nodes[index].Statistics
		if gauges.DegradedObjectCount+gauges.LostObjectCount+gauges.ScanningPartitionCount+node.Repair.MisplacedObjectCount > 0 {
			partitions[index], errs[index] = repair.Client{Environment: environment, Node: node.ID}.ListDegradedPartitions()
		}
	})
	for index, node := range nodes {
		j.isDoubtful[node.ID] = errs[index] != nil || !node.HasHeartbeat || node.Statistics.RecoveringPartitionCount > 0 ||
			node.Repair.InspectedRevision < status.Redundancy.DeviceRevision || slices.ContainsFunc(node.Devices, j.isFailureUnrecorded) ||
			len(node.UnreachablePeers) > 0
		for _, device := range node.Devices {
			j.isFull[device.ID] = device.CapacityBytes > 0 && device.UsedBytes >= device.CapacityBytes
		}
		for _, partition := range partitions[index] {
			j.isIncomplete[partition] = true
		}
	}
}

// isFailureUnrecorded holds between the heartbeat that reports a failure and the revision that records it.
func (j *stopJudge) isFailureUnrecorded(device controlapi.DeviceStatus) bool {
	return device.IsOffline && !j.m.IsDeviceDown(device.ID)
}

func (j *stopJudge) isDeviceStopping(id ring.DeviceID) bool {
	device := j.m.FindDevice(id)
	isSelected := j.isStopping[device.Node] && (len(j.deviceNames) == 0 || slices.Contains(j.deviceNames, device.Name))
	return (isSelected || slices.Contains(j.reservedDevices, id)) && !j.m.IsDeviceDown(id)
}

// listUndrainedDevices names the stopping devices that are draining. Each may hold the only intact copy of a blob of a
// partition that it has left, and the catalog does not name those partitions.
func (j *stopJudge) listUndrainedDevices() (names []string) {
	for device := range j.m.AllDevices() {
		if device.IsDraining() && j.isDeviceStopping(device.ID) {
			names = append(names, j.m.FindNode(device.Node).Name+"/"+device.Name)
		}
	}
	return names
}

// staysAvailable also counts stopping and down handoffs against the copies, while they may stand in for primaries.
func (j *stopJudge) staysAvailable(placement ring.Placement) bool {
	policy := placement.Partition.Policy()
	isRunning := func(id ring.DeviceID) bool { return !j.m.IsDeviceDown(id) && !j.isDeviceStopping(id) }
	writeCount := policy.CopyCount()
	if policy == ring.Cold {
		writeCount = ring.DataFragmentCount + toleratedNodeCount
	}
	for _, list := range []ring.List{placement.Current, placement.Target()} {
		holders := list[:policy.CopyCount()]
		if slices.ContainsFunc(holders, j.m.IsDeviceDown) || j.hasMisplacedObjects {
			holders = list
		}
		if len(holders)-countMatching(holders, isRunning) > policy.FaultTolerance() {
			return false
		}
	}
	isWritable := func(id ring.DeviceID) bool { return isRunning(id) && !j.isFull[id] }
	return placement.HasQuorum(isWritable) && countMatching(placement.Target(), isWritable) >= writeCount
}

// lacksSecondPrimary reports whether at most one record primary keeps running, although not all others are declared lost.
func lacksSecondPrimary(m *catalog.Map, placement ring.Placement, isStopping func(ring.DeviceID) bool) bool {
	isExpected := func(id ring.DeviceID) bool { return !m.FindDevice(id).IsDeclaredLost }
	isRunning := func(id ring.DeviceID) bool { return isExpected(id) && !m.IsDeviceDown(id) && !isStopping(id) }
	return countMatching(placement.Primaries(), isRunning) < min(2, countMatching(placement.Primaries(), isExpected))
}

func (j *stopJudge) isConfirmed(placement ring.Placement, survey controlapi.Survey) bool {
	isDoubtful := func(id ring.DeviceID) bool { return j.isDoubtful[j.m.FindDevice(id).Node] }
	return survey.IsCurrent(j.m, placement) && survey.Incomplete.Degraded+survey.Incomplete.Lost == 0 &&
		!j.isIncomplete[placement.Partition] && !slices.ContainsFunc(placement.Devices(), isDoubtful)
}
