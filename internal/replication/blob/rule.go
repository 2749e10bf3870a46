package blob

import (
	"math/bits"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

const (
	maxListLength  = 16
	minParityCount = ring.MinParityCount
	noPosition     = -1

	allFragments  fragmentSet = 1<<maxCopyCount - 1
	dataFragments fragmentSet = 1<<ring.DataFragmentCount - 1
)

// fragmentSet is a bit set of fragment indexes, and positionSet of positions in a list.
type (
	fragmentSet = bitSet
	positionSet = bitSet
	bitSet      uint16
)

func (s bitSet) contains(index int) bool { return s>>index&1 != 0 }

func (s bitSet) count() int { return bits.OnesCount16(uint16(s)) }

func (s bitSet) findLowest() int { return bits.TrailingZeros16(uint16(s)) }

// makeRangeSet returns the set of the indexes below count.
func makeRangeSet(count int) bitSet { return bitSet(uint32(1)<<count - 1) }

// holdings holds the fragments of one extent on each position of a list.
type holdings [maxListLength]fragmentSet

// assignment maps each slot to a distinct position, or to noPosition. A slot is one of the
// policy's CopyCount copies: slot i belongs on position i.
type assignment struct {
	policy    ring.Policy
	positions [maxCopyCount]int8
}

// assignSlots returns a maximum matching of slots to the positions that hold their fragment. A
// position counts once, however many fragments it holds. Data slots have priority, because an
// augmenting path never unassigns an earlier slot.
func assignSlots(policy ring.Policy, held *holdings) assignment {
	result := assignment{policy: policy}
	for slot := range result.positions {
		result.positions[slot] = noPosition
	}
	for slot := range policy.CopyCount() {
		var visited positionSet
		result.augment(held, slot, &visited)
	}
	return result
}

func (a *assignment) augment(held *holdings, slot int, visited *positionSet) bool {
	fragment := int(GetPositionFragment(a.policy, slot))
	for step := range maxListLength {
		position := (slot + step) % maxListLength
		if !held[position].contains(fragment) || visited.contains(position) {
			continue
		}
		*visited |= 1 << position
		if other := a.findSlot(position); other < 0 || a.augment(held, other, visited) {
			a.positions[slot] = int8(position)
			return true
		}
	}
	return false
}

// findSlot returns the slot on position, or -1.
func (a *assignment) findSlot(position int) int { return slices.Index(a.positions[:], int8(position)) }

func (a *assignment) collectSlots() (slots bitSet) {
	for slot, position := range a.positions {
		if position != noPosition {
			slots |= 1 << slot
		}
	}
	return slots
}

func (a *assignment) meetsWriteRule() bool {
	slots := a.collectSlots()
	if a.policy == ring.Hot {
		return slots.count() == ring.Hot.CopyCount()
	}
	return slots&dataFragments == dataFragments && (slots&^dataFragments).count() >= minParityCount
}

// fillSlots assigns the empty slots to usable positions: to their own, then to any without a slot.
func (a *assignment) fillSlots(usable positionSet) {
	free := usable
	for _, position := range a.positions {
		if position != noPosition {
			free &^= 1 << position
		}
	}
	for slot := range a.policy.CopyCount() {
		if a.positions[slot] == noPosition && free.contains(slot) {
			a.positions[slot], free = int8(slot), free&^(1<<slot)
		}
	}
	for slot := range a.policy.CopyCount() {
		if a.positions[slot] == noPosition && free != 0 {
			a.positions[slot], free = int8(free.findLowest()), free&(free-1)
		}
	}
}

// replaceParity gives each empty data slot the position of a parity slot beyond minParityCount.
func (a *assignment) replaceParity(usable positionSet) {
	for slot := range ring.DataFragmentCount {
		if a.positions[slot] == noPosition && (a.collectSlots()&^dataFragments).count() > minParityCount {
			a.takeParityPosition(slot, usable)
		}
	}
}

func (a *assignment) takeParityPosition(slot int, usable positionSet) {
	for parity := maxCopyCount - 1; parity >= ring.DataFragmentCount; parity-- {
		if position := a.positions[parity]; position != noPosition && usable.contains(int(position)) {
			a.positions[slot], a.positions[parity] = position, noPosition
			return
		}
	}
}

// CheckWriteRule reports whether each element of receipts shows 3 replicas, or all 8 data and at
// least 2 parity fragments, on distinct devices of placement.Target(). A Receipt with an
// incarnation below minIncarnation of its device does not count. An empty blob has no element.
func CheckWriteRule(placement ring.Placement, receipts []Receipts, minIncarnation func(ring.DeviceID) catalog.Incarnation) bool {
	for _, extentReceipts := range receipts {
		if assigned := assignReceipts(placement, extentReceipts, minIncarnation); !assigned.meetsWriteRule() {
			return false
		}
	}
	return true
}

func assignReceipts(placement ring.Placement, receipts Receipts, minIncarnation func(ring.DeviceID) catalog.Incarnation) assignment {
	var held holdings
	for _, receipt := range receipts {
		position := slices.Index(placement.Target(), receipt.Device)
		if position >= 0 && receipt.Incarnation >= minIncarnation(receipt.Device) {
			held[position] |= 1 << receipt.Fragment
		}
	}
	return assignSlots(placement.Partition.Policy(), &held)
}
