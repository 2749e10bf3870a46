package scheduler

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

// Preview describes the moves that the members of m require beyond those that have started.
func Preview(m *catalog.Map, partitionCount int) (*controlapi.Preview, error) {
	newRings, err := buildMissingRings(m, partitionCount, m.Epoch+1)
	if err != nil {
		return nil, err
	}
	preview := new(controlapi.Preview)
	counts, differences := make([]int, len(m.Devices)), make([]int, len(m.Devices))
	for _, policyRing := range m.Rings {
		if policyRing == nil {
			continue
		}
		members := listMembers(m, policyRing.Policy())
		moves, err := planMoves(policyRing, members, listLostDevices(m, policyRing.Policy()))
		if err != nil {
			return nil, err
		}
		for placement := range policyRing.Placements() {
			addCounts(counts, placement.Target(), 1)
		}
		summary := controlapi.PolicyPreview{
			Policy: policyRing.Policy().String(), PartitionCount: partitionCount, MovingPartitionCount: len(moves),
		}
		for _, member := range members {
			summary.Members = append(summary.Members, member.Device)
		}
		for _, move := range moves {
			source := policyRing.Placement(move.Index).Target()
			addCounts(differences, source, -1)
			addCounts(differences, move.Target, 1)
			for position, device := range move.Target {
				if position >= len(source) || source[position] != device {
					summary.MovingPositionCount++
				}
			}
		}
		preview.Policies = append(preview.Policies, summary)
	}
	for _, newRing := range newRings {
		for placement := range newRing.Placements() {
			addCounts(differences, placement.Current, 1)
		}
		preview.Policies = append(preview.Policies, controlapi.PolicyPreview{
			Policy: newRing.Policy().String(), IsNew: true, PartitionCount: partitionCount,
		})
	}
	for device := range m.AllDevices() {
		if before := counts[device.ID]; before > 0 || device.IsAssignable() {
			preview.Devices = append(preview.Devices, controlapi.DevicePreview{
				Node: m.Nodes[device.Node].Name, Device: device.Name, CountBefore: before, CountAfter: before + differences[device.ID],
			})
		}
	}
	return preview, nil
}

func addCounts(counts []int, list ring.List, increment int) {
	for _, device := range list {
		counts[device] += increment
	}
}
