package listing

import (
	"time"
)

// The partitions of objects can have space while that of their shard has none. New keys would then fill the memory of the
// shard until it refused deletes too. So it reports that it is full, and the nodes refuse the writes on which no delete depends.

const (
	// maxReserveGrowth allows for the keys that nodes accept before they learn that the shard is full.
	maxReserveGrowth = 4 * commitThreshold
	// smallShardBytes is the size of the blocks up to which every compaction may use the reserve.
	smallShardBytes = 1 << 20
	// fullStateTimeout is how long a shard reports a lack of space that no write or probe has confirmed.
	fullStateTimeout = 5 * time.Second
)

func (s *shard) recordSpaceResultLocked(lackedSpace bool) {
	if lackedSpace {
		s.log.lackedSpaceAt = s.runtime.Now()
	}
}

// setDevicesFullLocked records whether the latest write without the reserve lacked space.
func (s *shard) setDevicesFullLocked(isFull bool) {
	if !isFull {
		s.log.maxEntryCount, s.log.reserveEntryCount, s.log.reserveByteCount = 0, 0, 0
	} else if s.log.maxEntryCount == 0 && s.directory != nil {
		s.log.maxEntryCount = s.directory.entryCount + s.memtable.Items.Len() + maxReserveGrowth
	}
}

// probeSpace appends an empty log record, to find whether the devices have space again. It runs on the commit task.
func (s *shard) probeSpace() {
	probe, isFull, err := s.appendLog(logRecords{}, nil, false)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordSpaceResultLocked(isFull)
	if err == nil {
		s.log.usedSlots.markSlots(true, probe.slots...)
		s.log.records.slots, s.log.records.tail = append(s.log.records.slots, probe.slots...), nil
		s.setDevicesFullLocked(false)
	}
}

// mayCompactInReserveLocked is false until the log has taken as much of the reserve as a compaction may. A few scattered deletes
// change every block, and a second copy of the blocks can exhaust the reserve.
func (s *shard) mayCompactInReserveLocked() bool {
	return s.directory.byteCount <= max(smallShardBytes, s.log.reserveByteCount) || s.exceedsLimitsLocked(congestionDivisor)
}

func (s *shard) isCompactionPostponedLocked() bool {
	return s.log.maxEntryCount > 0 && !s.mayCompactInReserveLocked()
}

// hasOutgrownReserveLocked reports whether the shard has grown since its devices became full.
func (s *shard) hasOutgrownReserveLocked() bool {
	return s.directory != nil && s.log.maxEntryCount > 0 && s.directory.entryCount > s.log.maxEntryCount
}

// isFullLocked counts overwrites like new keys, because only a compaction distinguishes them.
func (s *shard) isFullLocked() bool {
	return s.log.maxEntryCount > 0 && s.log.reserveEntryCount+len(s.log.uncommitted) > commitThreshold &&
		s.runtime.Now().Sub(s.log.lackedSpaceAt) < fullStateTimeout
}

// mayUseReserveLocked lets deletes and overwrites reach the index of a full cluster, because checkpoints wait for them.
// They are also what congests a shard that reports that it is full.
func (s *shard) mayUseReserveLocked() bool {
	return s.log.needsReserve || !s.hasOutgrownReserveLocked() || s.isFullLocked() && s.exceedsLimitsLocked(congestionDivisor)
}
