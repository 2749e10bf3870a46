package ring

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrTooFewNodes means that fewer than Policy.MinListLength nodes have a positive weight.
var ErrTooFewNodes = errors.New("too few nodes with a positive weight")

// Member is a device that can store partitions.
type Member struct {
	Device DeviceID
	Node   NodeID
	// Zone is the failure domain of the node, as NAME or SITE/RACK. The empty string is a zone like any other.
	Zone string
	// Weight is the relative capacity of the device. Weight 0 drains it, as does omitting it.
	Weight uint32
}

// Move is the list that partition Index should have.
type Move struct {
	Index  int
	Target List
}

// Build returns a ring in which every placement has the given epoch. The result depends only on
// the arguments, and not on the order of members.
func Build(policy Policy, partitionCount int, members []Member, epoch Epoch) (*Ring, error) {
	if err := checkShape(policy, partitionCount); err != nil {
		return nil, fmt.Errorf("build ring: %w", err)
	}
	if epoch == 0 {
		return nil, errors.New("build ring: epoch=0 is reserved")
	}
	layout, err := newTopology(policy, partitionCount, members)
	if err != nil {
		return nil, fmt.Errorf("build ring: %w", err)
	}
	rows := solveRows(layout, layout.newRowTable())
	r := newRing(policy, partitionCount)
	var list List
	for index := range partitionCount {
		list = layout.appendDeviceIDs(list[:0], rows.getRow(index))
		r.setPlacement(epoch, Change{Index: index, Current: list})
	}
	return r, nil
}

// Plan returns, ordered by index, the partitions whose Placement.Target must change for r to fit
// members. It is deterministic, and returns no move once all of its moves are targets.
//
// lostDevices are down and no members. Their positions preferably go to the handoffs to which repair writes their copies.
func Plan(r *Ring, members []Member, lostDevices ...DeviceID) ([]Move, error) {
	layout, err := newTopology(r.policy, r.partitionCount, members)
	if err != nil {
		return nil, fmt.Errorf("plan ring: %w", err)
	}
	rows, isSolved := substituteDevices(layout, r)
	if !isSolved {
		rows = layout.loadTargets(r, layout.deviceIndexes)
		if rows.hasVacantCopy(r.policy) {
			rows = runRefillRound(layout, rows, r, lostDevices)
		}
		rows = solveRows(layout, rows)
	}
	var moves []Move
	var list List
	for index := range r.partitionCount {
		list = layout.appendDeviceIDs(list[:0], rows.getRow(index))
		if !slices.Equal(list, r.Placement(index).Target()) {
			moves = append(moves, Move{Index: index, Target: slices.Clone(list)})
		}
	}
	return moves, nil
}

// loadTargets leaves vacant the positions of the devices that deviceIndexes lacks.
func (t *topology) loadTargets(r *Ring, deviceIndexes map[DeviceID]deviceIndex) rowTable {
	rows := t.newRowTable()
	for index := range r.partitionCount {
		for position, device := range r.Placement(index).Target() {
			rows.getRow(index)[position] = deviceIndexes[device]
		}
	}
	return rows
}

// substituteDevices handles a change in which as many devices join as leave. It gives each joining
// device the positions of one leaving device, both in ID order, and reports whether the result is
// already valid and balanced.
func substituteDevices(layout *topology, r *Ring) (rows rowTable, isSolved bool) {
	isAssigned := map[DeviceID]bool{}
	for placement := range r.Placements() {
		for _, device := range placement.Target() {
			isAssigned[device] = true
		}
	}
	leaving := slices.DeleteFunc(slices.Sorted(maps.Keys(isAssigned)), func(device DeviceID) bool {
		return layout.deviceIndexes[device] != vacant
	})
	joining := slices.DeleteFunc(slices.Sorted(maps.Keys(layout.deviceIndexes)), func(device DeviceID) bool { return isAssigned[device] })
	if len(leaving) == 0 || len(leaving) != len(joining) {
		return rows, false
	}
	deviceIndexes := maps.Clone(layout.deviceIndexes)
	for index, device := range leaving {
		deviceIndexes[device] = deviceIndexes[joining[index]]
	}
	rows = layout.loadTargets(r, deviceIndexes)
	return rows, slices.Equal(runRound(layout, rows).devices, rows.devices)
}
