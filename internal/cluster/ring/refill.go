package ring

import "slices"

// promotedRow holds, by position, the handoffs that have become primaries. The other positions are vacant.
type promotedRow [maxListLength]deviceIndex

// runRefillRound is runRound for rows, which hold the targets of r without the devices that leave. It prefers the handoffs
// to which repair writes the copies of lostDevices, and tries the edits that write no further copy first.
func runRefillRound(layout *topology, rows rowTable, r *Ring, lostDevices []DeviceID) rowTable {
	s := newSolver(layout, rows)
	s.promoteHandoffs(r, lostDevices)
	s.repairRows()
	// The zone of a leaving device must refill handoffs instead of copies. An exchange would pass that overload back to the copies.
	s.firstEditedGroup = handoffGroup
	s.balanceRows()
	s.firstEditedGroup = copyGroup
	// Promotions ignore deficits. Reassigning some of them first keeps balanceRows from filling devices with healthy copies.
	for s.runPass(reassignMoved) {
	}
	s.balanceRows()
	return s.rows
}

// promoteHandoffs gives each copy position of lostDevices to the handoff for that copy, unless the handoff would exceed its
// tolerance or violate the zone spread of the copies.
func (s *solver) promoteHandoffs(r *Ring, lostDevices []DeviceID) {
	isLost := make(map[DeviceID]bool, len(lostDevices))
	for _, device := range lostDevices {
		isLost[device] = true
	}
	copyCount := s.policy.CopyCount()
	for _, index := range s.order {
		copies := r.Placement(int(index)).Target()[:copyCount]
		if !slices.ContainsFunc(copies, func(device DeviceID) bool { return isLost[device] }) {
			continue
		}
		row := s.rows.getRow(int(index))
		s.retainDevices(row, copyGroup)
		// Repair assigns the missing copies to the reachable handoffs, both in the order of their positions.
		handoff, promoted := copyCount, promotedRow{}
		for position, device := range copies {
			for handoff < len(row) && row[handoff] == vacant {
				handoff++
			}
			if isLost[device] && handoff < len(row) {
				if s.tryPromote(row, handoff, position) {
					promoted[position] = row[position]
				}
				handoff++
			}
		}
		s.occupied.removeRow(row[:copyCount])
		s.promotions[index] = &promoted
	}
}

// tryPromote moves the device at handoff to position, if it fits. It requires that occupied holds only the copies of row.
func (s *solver) tryPromote(row []deviceIndex, handoff, position int) bool {
	device := row[handoff]
	if row[position] != vacant || !s.hasCapacity(position, device) || !s.occupied.canAdd(position, device) {
		return false
	}
	s.occupied.addDevice(position, device)
	s.setDevice(row, position, device)
	if handoff < s.listLength {
		s.setDevice(row, handoff, vacant)
	} else {
		// excess does not count the positions that a shrinking list loses.
		row[handoff] = vacant
	}
	return true
}
