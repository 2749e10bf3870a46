package ring

// A strategy decides which edits of a row are worth their movement. Every accepted edit lowers
// (effect.violation, effect.imbalance) lexicographically, so balancing terminates.
type strategy int

const (
	// reassignMoved edits only positions that move anyway, which adds no movement.
	reassignMoved strategy = iota
	// moveDirectly gives positions of overloaded devices to underloaded devices, if either was
	// outside its tolerance.
	moveDirectly
	// moveIndirectly passes load through a third device or position, and only to bring a device
	// within its tolerance.
	moveIndirectly
	strategyCount
)

// movesPerPassDivisor limits one pass to a quarter of the positions of a group, and at least one.
// That touches few partitions, yet does not fill a list with new devices only.
const movesPerPassDivisor = 4

// effect is the change that an edit causes to three sums over the whole ring.
type effect struct {
	// imbalance sums the absolute excess, and violation the square of its part above the tolerance.
	imbalance, violation int64
	// movement counts the positions that differ from the original.
	movement int64
	// isFilling is set if the edit gives a position to a device of solver.isFilling.
	isFilling bool
	// revertsPromotion is set if the edit takes a position from a promoted handoff, whose copies are then written again.
	revertsPromotion bool
}

func (e effect) isAccepted(current strategy) bool {
	switch current {
	case reassignMoved:
		return e.movement <= 0 && (e.violation < 0 || e.violation == 0 && e.imbalance < 0 && !e.revertsPromotion)
	case moveDirectly:
		return (e.violation < 0 || e.violation == 0 && e.isFilling) && e.imbalance < 0 && -e.imbalance >= 2*e.movement
	default:
		return e.violation < 0
	}
}

// balanceRows repeats the cheapest strategy that still makes progress.
func (s *solver) balanceRows() {
	for class := range classCount {
		for device, excess := range s.excess[class] {
			s.isFilling[class][device] = -excess > s.tolerance[class][device]
		}
	}
	for current := reassignMoved; current < strategyCount; {
		if s.runPass(current) {
			current = reassignMoved
		} else {
			current++
		}
	}
}

// findImbalance returns the classes in which current may give a position to an underloaded device
// although its holder is within tolerance, and whether any device is above its tolerance.
func (s *solver) findImbalance(current strategy) (hasRecipient [classCount]bool, hasOverload bool) {
	for class := range classCount {
		for device := 1; device < len(s.devices); device++ {
			excess, tolerance := s.excess[class][device], s.tolerance[class][device]
			requiresQuota := current == reassignMoved || current == moveDirectly && s.isFilling[class][device]
			hasRecipient[class] = hasRecipient[class] || -excess > tolerance || excess < 0 && requiresQuota
			hasOverload = hasOverload || excess > tolerance
		}
	}
	return hasRecipient, hasOverload
}

func (s *solver) runPass(current strategy) (hasProgress bool) {
	hasRecipient, hasOverload := s.findImbalance(current)
	if !hasOverload && hasRecipient == [classCount]bool{} {
		return false
	}
	s.collectDeficits()
	for _, index := range s.order {
		editor := rowEditor{s, current, hasRecipient, s.rows.getRow(int(index))[:s.listLength], s.original.getRow(int(index)), s.promotions[index]}
		if editor.hasCandidate() && editor.balanceRow() {
			hasProgress = true
		}
	}
	return hasProgress
}

// rowEditor applies one strategy to one valid row.
type rowEditor struct {
	*solver
	strategy         strategy
	hasRecipient     [classCount]bool
	row, originalRow []deviceIndex
	promoted         *promotedRow
}

// isCandidate reports whether the strategy may take position from its device.
func (e *rowEditor) isCandidate(position int) bool {
	if e.getGroup(position) < e.firstEditedGroup || e.strategy == reassignMoved && e.row[position] == e.originalRow[position] {
		return false
	}
	return e.strategy == moveIndirectly || e.getExcess(position, e.row[position]) > 0
}

func (e *rowEditor) hasCandidate() bool {
	for position, device := range e.row {
		if class := e.classes[position]; e.isCandidate(position) &&
			(e.hasRecipient[class] || e.excess[class][device] > e.tolerance[class][device]) {
			return true
		}
	}
	return false
}

func (e *rowEditor) balanceRow() (hasProgress bool) {
	e.occupied.tryAddRow(e.row)
	for group := range groupCount {
		var buffer [maxListLength]int
		positions := e.sortByExcess(buffer[:0], e.row, group)
		remainingCount := max(1, len(positions)/movesPerPassDivisor)
		for _, position := range positions {
			if remainingCount > 0 && e.isCandidate(position) && (e.tryReplace(position) || e.tryExchange(position)) {
				hasProgress = true
				remainingCount--
			}
		}
	}
	e.occupied.removeRow(e.row)
	return hasProgress
}

// addReplacement adds the effect of giving position to device. Effects on different classes are additive.
func (e *rowEditor) addReplacement(total effect, position int, device deviceIndex) effect {
	class, previous := e.classes[position], e.row[position]
	addLoad := func(device deviceIndex, delta int64) {
		excess, tolerance := int64(e.excess[class][device]), int64(e.tolerance[class][device])
		before, after := max(excess, -excess), max(excess+delta, -excess-delta)
		total.imbalance += after - before
		before, after = max(0, before-tolerance), max(0, after-tolerance)
		total.violation += after*after - before*before
	}
	addLoad(previous, -1)
	addLoad(device, 1)
	total.isFilling = total.isFilling || e.isFilling[class][device]
	total.revertsPromotion = total.revertsPromotion || e.promoted != nil && e.promoted[position] == previous
	switch e.originalRow[position] {
	case previous:
		total.movement++
	case device:
		total.movement--
	}
	return total
}

// tryReplace gives position to a device whose node has no other position in the row.
func (e *rowEditor) tryReplace(position int) bool {
	previous := e.row[position]
	isAccepted := func(device deviceIndex) bool {
		return device != previous && e.addReplacement(effect{}, position, device).isAccepted(e.strategy)
	}
	e.occupied.removeDevice(position, previous)
	device := e.drawUnderloaded(position, isAccepted)
	if device == vacant && e.strategy != moveDirectly && e.getExcess(position, previous) > e.tolerance[e.classes[position]][previous] {
		device = e.chooseDevice(e.row, position)
		if !isAccepted(device) {
			device = vacant
		}
	}
	if device != vacant {
		e.setDevice(e.row, position, device)
	}
	e.occupied.addDevice(position, e.row[position])
	return device != vacant
}

// tryExchange gives position to the device at a position of another class. That position then
// gets its original device, or else the displaced one.
func (e *rowEditor) tryExchange(position int) bool {
	for other, device := range e.row {
		if e.classes[other] == e.classes[position] || e.getGroup(other) < e.firstEditedGroup {
			continue
		}
		// Either device may be the one that returns to its original position.
		for _, devices := range [...][2]deviceIndex{
			{device, e.originalRow[other]},
			{e.originalRow[position], e.row[position]},
			{device, e.row[position]},
		} {
			if e.trySetPair([2]int{position, other}, devices) {
				return true
			}
		}
	}
	return false
}

func (e *rowEditor) trySetPair(positions [2]int, devices [2]deviceIndex) bool {
	var total effect
	for index, position := range positions {
		if devices[index] == vacant || devices[index] == e.row[position] {
			return false
		}
		total = e.addReplacement(total, position, devices[index])
	}
	if !total.isAccepted(e.strategy) {
		return false
	}
	for _, position := range positions {
		e.occupied.removeDevice(position, e.row[position])
	}
	isValid := e.occupied.canAdd(positions[0], devices[0])
	if isValid {
		e.occupied.addDevice(positions[0], devices[0])
		isValid = e.occupied.canAdd(positions[1], devices[1])
		e.occupied.removeDevice(positions[0], devices[0])
	}
	for index, position := range positions {
		if isValid {
			e.setDevice(e.row, position, devices[index])
		}
		e.occupied.addDevice(position, e.row[position])
	}
	return isValid
}
