package ring

import (
	"cmp"
	"fmt"
	"slices"
)

// repairRows makes every row complete and valid, keeping as many devices in position as it can.
func (s *solver) repairRows() {
	s.collectDeficits()
	for _, index := range s.order {
		row := s.rows.getRow(int(index))
		if !s.occupied.tryAddRow(row[:s.listLength]) {
			s.repairRow(row)
		}
		s.occupied.removeRow(row[:s.listLength])
		clear(row[s.listLength:])
	}
}

// repairRow leaves the devices of row in occupied.
func (s *solver) repairRow(row []deviceIndex) {
	copyCount := s.policy.CopyCount()
	s.retainDevices(row, copyGroup)
	s.retainDevices(row, handoffGroup)
	for position := range s.listLength {
		if row[position] != vacant {
			continue
		}
		device := s.chooseDevice(row, position)
		hasHandoff := slices.Max(row[copyCount:]) != vacant
		if position < copyCount && hasHandoff && (device == vacant || !s.hasCapacity(position, device)) {
			// The handoffs may exclude every node or zone with capacity. Replacing a handoff moves no copy, unlike draining a device.
			for handoff := copyCount; handoff < s.listLength; handoff++ {
				if row[handoff] != vacant {
					s.occupied.removeDevice(handoff, row[handoff])
				}
			}
			device = s.chooseDevice(row, position)
			s.occupied.addDevice(position, device)
			s.retainDevices(row, handoffGroup)
		} else {
			s.occupied.addDevice(position, device)
		}
		if device == vacant {
			panic(fmt.Sprintf("ring: no device fits position=%d of row=%v", position, row))
		}
		s.setDevice(row, position, device)
	}
}

// hasCapacity reports whether device stays within its tolerance if it takes position.
func (s *solver) hasCapacity(position int, device deviceIndex) bool {
	return s.getExcess(position, device) < s.tolerance[s.classes[position]][device]
}

// retainDevices adds the devices of group to occupied, and vacates the positions of those that
// conflict. The most overloaded devices come last, so they lose the conflicts.
func (s *solver) retainDevices(row []deviceIndex, group int) {
	var buffer [maxListLength]int
	for _, position := range slices.Backward(s.sortByExcess(buffer[:0], row, group)) {
		if s.occupied.canAdd(position, row[position]) {
			s.occupied.addDevice(position, row[position])
		} else {
			s.setDevice(row, position, vacant)
		}
	}
}

// sortByExcess appends the filled positions of group to positions, the most overloaded first.
func (s *solver) sortByExcess(positions []int, row []deviceIndex, group int) []int {
	start, end := s.getGroupBounds(group)
	for position := start; position < end; position++ {
		if row[position] != vacant {
			positions = append(positions, position)
		}
	}
	slices.SortStableFunc(positions, func(a, b int) int {
		return cmp.Compare(s.getExcess(b, row[b]), s.getExcess(a, row[a]))
	})
	return positions
}

// chooseDevice returns a device that can take position, or vacant if there is none.
func (s *solver) chooseDevice(row []deviceIndex, position int) deviceIndex {
	for _, device := range row[s.listLength:] {
		if device != vacant && s.occupied.canAdd(position, device) {
			return device
		}
	}
	if device := s.drawUnderloaded(position, includeAll[deviceIndex]); device != vacant {
		return device
	}
	// Independent draws spread the surplus. A scan would favour the first devices of each zone.
	best, device := vacant, vacant
	for range maxDrawCount {
		device = s.drawDevice()
		if s.occupied.canAdd(position, device) && s.isLessLoaded(position, device, best) {
			best = device
		}
	}
	if deviceCount := len(s.devices) - 1; best == vacant || deviceCount <= maxDrawCount {
		for range deviceCount {
			device = device%deviceIndex(deviceCount) + 1
			if s.occupied.canAdd(position, device) && s.isLessLoaded(position, device, best) {
				best = device
			}
		}
	}
	return best
}

// isLessLoaded compares the excess in the class of position, and then in all classes. Any device is
// less loaded than vacant.
func (s *solver) isLessLoaded(position int, device, other deviceIndex) bool {
	var totalDifference int32
	for _, excess := range s.excess {
		totalDifference += excess[device] - excess[other]
	}
	return other == vacant || cmp.Or(s.getExcess(position, device)-s.getExcess(position, other), totalDifference) < 0
}
