package ring

import (
	"math/rand/v2"
	"slices"
)

const (
	// maxRoundCount bounds solve. Two rounds are typical, the second of which changes nothing.
	maxRoundCount = 32
	// maxDrawCount is the number of random devices that are tested for one position.
	maxDrawCount = 48
	// toleranceDivisor makes 1.25% of a quota the imbalance that does not justify a move.
	toleranceDivisor = 80
)

// solver is one round of local search. It first makes every row valid, then balances the rows.
type solver struct {
	*topology
	original, rows rowTable
	occupied       occupancy
	// excess is the number of positions of a device minus its quota.
	excess    [classCount][]int32
	tolerance [classCount][]int32
	// isFilling marks the devices that were below their tolerance after the repair. They are filled
	// to their quota, whereas overloaded devices are only drained to their tolerance.
	isFilling [classCount][]bool
	// deficits has one entry per position that a device lacks. Stale entries are dropped when drawn.
	deficits [classCount][]deviceIndex
	// promotions is indexed by partition, and holds nil for one without a lost copy.
	promotions []*promotedRow
	// firstEditedGroup is handoffGroup while balancing must not change the copies.
	firstEditedGroup int
	// order is a random permutation of the partition indexes.
	order []int32
	// random is used through Uint64 only, whose sequence the PCG algorithm fixes.
	random *rand.PCG
}

// solveRows returns valid, balanced rows that differ little from rows. A round depends only on its
// input, and solve returns after a round without a change, so its result is a fixed point.
func solveRows(layout *topology, rows rowTable) rowTable {
	for range maxRoundCount {
		next := runRound(layout, rows)
		if slices.Equal(next.devices, rows.devices) {
			break
		}
		rows = next
	}
	return rows
}

// runRound does not modify rows.
func runRound(layout *topology, rows rowTable) rowTable {
	s := newSolver(layout, rows)
	s.repairRows()
	s.balanceRows()
	return s.rows
}

func newSolver(layout *topology, original rowTable) *solver {
	s := &solver{
		topology:   layout,
		original:   original,
		rows:       rowTable{original.stride, slices.Clone(original.devices)},
		occupied:   newOccupancy(layout),
		promotions: make([]*promotedRow, layout.partitionCount),
		order:      make([]int32, layout.partitionCount),
		random:     rand.NewPCG(layout.seed, 0),
	}
	for class := range s.excess {
		s.excess[class], s.isFilling[class] = make([]int32, len(s.devices)), make([]bool, len(s.devices))
	}
	for index := range s.partitionCount {
		for position, device := range s.rows.getRow(index)[:s.listLength] {
			s.excess[s.classes[position]][device]++
		}
		other := s.drawIndex(index + 1)
		s.order[index] = s.order[other]
		s.order[other] = int32(index)
	}
	for class, quotas := range s.computeQuotas(s.excess) {
		s.tolerance[class] = make([]int32, len(s.devices))
		for device, quota := range quotas {
			s.excess[class][device] -= quota
			s.tolerance[class][device] = max(1, quota/toleranceDivisor)
		}
	}
	return s
}

// drawIndex returns a pseudorandom integer in [0, count).
func (s *solver) drawIndex(count int) int { return int(s.random.Uint64() >> 32 * uint64(count) >> 32) }

func (s *solver) drawDevice() deviceIndex { return deviceIndex(1 + s.drawIndex(len(s.devices)-1)) }

func (s *solver) getExcess(position int, device deviceIndex) int32 {
	return s.excess[s.classes[position]][device]
}

// setDevice updates row and excess, but not occupied.
func (s *solver) setDevice(row []deviceIndex, position int, device deviceIndex) {
	excess := s.excess[s.classes[position]]
	excess[row[position]]--
	excess[device]++
	row[position] = device
}

func (s *solver) collectDeficits() {
	for class, excess := range s.excess {
		s.deficits[class] = s.deficits[class][:0]
		for device := deviceIndex(1); int(device) < len(excess); device++ {
			for range -excess[device] {
				s.deficits[class] = append(s.deficits[class], device)
			}
		}
	}
}

// drawUnderloaded draws devices in proportion to their deficit until one can take position and
// satisfies isAccepted, and consumes one unit of its deficit. It returns vacant on failure.
func (s *solver) drawUnderloaded(position int, isAccepted func(deviceIndex) bool) deviceIndex {
	deficits := &s.deficits[s.classes[position]]
	for drawCount := 0; drawCount < min(maxDrawCount, 4*len(*deficits)); {
		index := s.drawIndex(len(*deficits))
		device := (*deficits)[index]
		isStale := s.getExcess(position, device) >= 0
		if !isStale && (!s.occupied.canAdd(position, device) || !isAccepted(device)) {
			drawCount++
			continue
		}
		last := len(*deficits) - 1
		(*deficits)[index] = (*deficits)[last]
		*deficits = (*deficits)[:last]
		if !isStale {
			return device
		}
	}
	return vacant
}
