package catalog

import (
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// SumLostIncarnations returns a value that increases with each loss of data that the controllers record.
func (m *Map) SumLostIncarnations() (sum uint64) {
	for device := range m.AllDevices() {
		sum += uint64(device.LostIncarnation)
	}
	return sum
}

// ListPlacementsWithVoters returns the placements in which one of devices votes, in order of partition.
func (m *Map) ListPlacementsWithVoters(devices []ring.DeviceID) (placements []ring.Placement) {
	isSelected := func(voter ring.DeviceID) bool { return slices.Contains(devices, voter) }
	for _, policyRing := range m.Rings {
		for placement := range policyRing.PlacementsWithDevices(devices...) {
			if slices.ContainsFunc(placement.Voters(), isSelected) {
				placements = append(placements, placement)
			}
		}
	}
	return placements
}

// CheckLossDeclaration returns an error unless devices are down, and a quorum of the other voters of each of their
// partitions is up. m does not show whether those voters are intact.
func (m *Map) CheckLossDeclaration(devices []ring.DeviceID) error {
	if !m.ClusterVersion.Permits(rpc.GateTrustedQuorum) {
		return rpc.Errorf(rpc.CodeConflict, "a declaration of loss needs cluster_version=%d; at cluster_version=%d no partition waits for one",
			rpc.GateTrustedQuorum, m.ClusterVersion)
	}
	if len(devices) == 0 {
		return rpc.Errorf(rpc.CodeInvalid, "the declaration of loss names no device")
	}
	for _, id := range devices {
		switch device := m.FindDevice(id); {
		case device == nil:
			return rpc.Errorf(rpc.CodeNotFound, "device=%d does not exist", id)
		case device.Incarnation == 0:
			return rpc.Errorf(rpc.CodeConflict, "device=%q of node=%q has never started, so it has no data to lose",
				device.Name, m.Nodes[device.Node].Name)
		case !m.IsDeviceDown(id):
			return rpc.Errorf(rpc.CodeConflict, "device=%q of node=%q is up; only a device that is down can be declared lost",
				device.Name, m.Nodes[device.Node].Name)
		}
	}
	if blocked := slices.DeleteFunc(m.ListPlacementsWithVoters(devices), m.HasQuorum); len(blocked) > 0 {
		return rpc.Errorf(rpc.CodeConflict, "the loss would leave partition_count=%d without a quorum, such as partition=%v: "+
			"start the other nodes that are down first", len(blocked), blocked[0].Partition)
	}
	return nil
}
