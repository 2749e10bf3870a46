package ring

// occupancy tracks the nodes, zones and sites of one partial row, to test a device in constant time.
type occupancy struct {
	layout     *topology
	isNodeUsed []bool
	// The counts are indexed like topology.spreads.
	siteCounts, zoneCounts [groupCount][]int
	extraCounts            [groupCount]int
}

func newOccupancy(layout *topology) occupancy {
	o := occupancy{layout: layout, isNodeUsed: make([]bool, layout.nodeCount)}
	for group := range o.siteCounts {
		o.siteCounts[group] = make([]int, len(layout.root.children))
		o.zoneCounts[group] = make([]int, len(layout.zones))
	}
	return o
}

// canAdd reports whether device at position keeps the nodes distinct and the zone spread attainable.
func (o *occupancy) canAdd(position int, device deviceIndex) bool {
	location := o.layout.devices[device]
	if o.isNodeUsed[location.node] {
		return false
	}
	for group := o.layout.getGroup(position); group < groupCount; group++ {
		spread := &o.layout.spreads[group]
		count := o.siteCounts[group][location.site]
		needsExtra := count == spread.minCounts[location.site]
		if count == spread.maxCounts[location.site] || needsExtra && o.extraCounts[group] == spread.extraCount ||
			o.zoneCounts[group][location.zone] == spread.maxZoneCounts[location.zone] {
			return false
		}
	}
	return true
}

// addDevice requires canAdd.
func (o *occupancy) addDevice(position int, device deviceIndex) {
	location := o.layout.devices[device]
	o.isNodeUsed[location.node] = true
	for group := o.layout.getGroup(position); group < groupCount; group++ {
		o.zoneCounts[group][location.zone]++
		o.siteCounts[group][location.site]++
		if o.siteCounts[group][location.site] > o.layout.spreads[group].minCounts[location.site] {
			o.extraCounts[group]++
		}
	}
}

func (o *occupancy) removeDevice(position int, device deviceIndex) {
	location := o.layout.devices[device]
	o.isNodeUsed[location.node] = false
	for group := o.layout.getGroup(position); group < groupCount; group++ {
		if o.siteCounts[group][location.site] > o.layout.spreads[group].minCounts[location.site] {
			o.extraCounts[group]--
		}
		o.siteCounts[group][location.site]--
		o.zoneCounts[group][location.zone]--
	}
}

// tryAddRow adds every device of row and returns true, or adds none if row is incomplete or invalid.
func (o *occupancy) tryAddRow(row []deviceIndex) bool {
	for position, device := range row {
		if device == vacant || !o.canAdd(position, device) {
			o.removeRow(row[:position])
			return false
		}
		o.addDevice(position, device)
	}
	return true
}

func (o *occupancy) removeRow(row []deviceIndex) {
	for position, device := range row {
		if device != vacant {
			o.removeDevice(position, device)
		}
	}
}
