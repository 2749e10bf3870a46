package admin

import (
	"context"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// lostDeviceProbeTimeout is how long a device that is marked down has to answer before it may be declared lost.
const lostDeviceProbeTimeout = 3 * time.Second

// LossPlan describes the effect of Declaration.
type LossPlan struct {
	Declaration controlapi.LossDeclaration `json:"-"`
	Node        string                     `json:"node"`
	Devices     []LostDevice               `json:"devices"`
	// PartitionCount counts the partitions in which one of Devices votes.
	PartitionCount int `json:"partitions"`
	// PartitionsAtRisk wait for one of Devices. They recover from disks that are not known to be current.
	PartitionsAtRisk []string `json:"partitions_at_risk"`
	// OtherAwaitedDevices, of the form NODE/DEVICE, keep some of those partitions waiting after the declaration.
	OtherAwaitedDevices []string `json:"other_awaited_devices,omitempty"`
}

// LostDevice is a device of a LossPlan.
type LostDevice struct {
	ID   ring.DeviceID `json:"id"`
	Name string        `json:"name"`
}

// PlanLossDeclaration selects the devices with deviceNames of the node with nodeName, or all of its devices if there is no
// device name. It fails if one of them answers, or if one of their partitions has no intact quorum without them.
func (c *Client) PlanLossDeclaration(ctx context.Context, nodeName string, deviceNames []string) (*LossPlan, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	m := connection.Follower.Current()
	devices, err := selectLostDevices(m, nodeName, deviceNames)
	if err != nil {
		return nil, err
	}
	if err := m.CheckLossDeclaration(devices); err != nil {
		return nil, err
	}
	var partitions []Partition
	for _, placement := range m.ListPlacementsWithVoters(devices) {
		partitions = append(partitions, Partition{ID: placement.Partition})
	}
	if err := inspectUntilDecided(ctx, connection.Environment, partitions); err != nil {
		return nil, err
	}
	if err := checkDevicesAreSilent(connection.Environment, m, devices); err != nil {
		return nil, err
	}
	return makeLossPlan(m, nodeName, devices, partitions)
}

// selectLostDevices prefers the devices that still vote although a successor has taken their name or that of their node,
// because no other name selects them.
func selectLostDevices(m *catalog.Map, nodeName string, deviceNames []string) ([]ring.DeviceID, error) {
	node := m.FindNodeByName(nodeName)
	if node == nil {
		return nil, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist", nodeName)
	}
	var current, replaced []ring.DeviceID
	for device := range m.AllDevices() {
		isSelected := slices.Contains(deviceNames, device.Name) || len(deviceNames) == 0 && device.Incarnation > 0
		switch {
		case !isSelected || m.FindNode(device.Node).Name != nodeName:
		case device == m.FindDeviceByName(node.ID, device.Name):
			current = append(current, device.ID)
		case m.IsDeviceDown(device.ID) && device.Incarnation > 0 && !device.IsDeclaredLost &&
			len(m.ListPlacementsWithVoters([]ring.DeviceID{device.ID})) > 0:
			replaced = append(replaced, device.ID)
		}
	}
	if len(replaced) > 0 {
		return replaced, nil
	}
	if len(current)+len(deviceNames) == 0 {
		return nil, rpc.Errorf(rpc.CodeConflict, "node=%q has never started, so it has no data to lose", nodeName)
	}
	return current, checkDeviceNames(m, node, deviceNames)
}

// unmarkedSource makes an Environment call the devices that the controllers have marked down.
type unmarkedSource struct{ catalog.Source }

// IsConnected implements catalog.Source.
func (unmarkedSource) IsConnected() bool { return false }

// checkDevicesAreSilent detects a device that is marked down only because its node cannot reach the controllers or its peers.
func checkDevicesAreSilent(environment catalog.Environment, m *catalog.Map, devices []ring.DeviceID) error {
	environment.Maps = unmarkedSource{environment.Maps}
	environment.Transport = &silenceFilter{Transport: environment.Transport, deadline: time.Now().Add(lostDeviceProbeTimeout)}
	hasAnswered := make([]bool, len(devices))
	sched.ForEach(environment.Runtime, len(devices), quorumInspectionConcurrency, func(index int) {
		if placements := m.ListPlacementsWithVoters(devices[index : index+1]); len(placements) > 0 {
			hasAnswered[index] = register.InspectQuorum(environment, m, placements[0]).Voters[devices[index]] != register.VoterSilent
		}
	})
	if index := slices.Index(hasAnswered, true); index >= 0 {
		device := m.FindDevice(devices[index])
		return rpc.Errorf(rpc.CodeConflict, "device=%q of node=%q is marked down, but answers this command: "+
			"check its network to the controllers and the other nodes", device.Name, m.FindNode(device.Node).Name)
	}
	return nil
}

// makeLossPlan requires that m is older than the inspection of partitions.
func makeLossPlan(m *catalog.Map, nodeName string, devices []ring.DeviceID, partitions []Partition) (*LossPlan, error) {
	plan := &LossPlan{
		Declaration: controlapi.LossDeclaration{Devices: devices, LostIncarnationSum: m.SumLostIncarnations()},
		Node:        nodeName, PartitionCount: len(partitions), PartitionsAtRisk: []string{},
	}
	selectedNames := map[string]bool{}
	for _, id := range devices {
		name := m.FindDevice(id).Name
		plan.Devices, selectedNames[nodeName+"/"+name] = append(plan.Devices, LostDevice{id, name}), true
	}
	isSelected := func(name string) bool { return selectedNames[name] }
	var atRisk []Partition
	var withoutQuorum []string
	for _, partition := range partitions {
		if partition.PossibleLoss != register.LossNone {
			withoutQuorum = append(withoutQuorum, partition.Name)
		} else if slices.ContainsFunc(listAwaitedDevices(partition), isSelected) {
			atRisk, plan.PartitionsAtRisk = append(atRisk, partition), append(plan.PartitionsAtRisk, partition.Name)
		}
	}
	if len(withoutQuorum) > 0 {
		return nil, rpc.Errorf(rpc.CodeConflict, "the loss would leave partition_count=%d without a quorum of intact voters, such as "+
			"partition=%s: bring back the disk, or first accept the loss of data with `ringstore partition rebuild --all --dry-run`",
			len(withoutQuorum), withoutQuorum[0])
	}
	plan.OtherAwaitedDevices = slices.DeleteFunc(listAwaitedDevices(atRisk...), isSelected)
	return plan, nil
}
