package state

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// Without nonces, a restore skips one more node and device ID for every memberIDInterval of the backup's age, modulo
// 1/memberIDRangeDivisor of the unused IDs.
const (
	memberIDInterval     = 250 * time.Millisecond
	memberIDRangeDivisor = 32
)

func (s *State) skipMemberIDsByAge() {
	s.persistent.DeviceIDFloor = addAgeOffset(s.persistent.DeviceIDFloor, s.backupAge)
	s.nodeIDFloor = addAgeOffset(s.nodeIDFloor, s.backupAge)
}

// addAgeOffset separates the IDs of two restores of one backup. The offset wraps around, because catalog.MaxMemberID bounds them.
func addAgeOffset[ID ring.NodeID | ring.DeviceID](floor ID, backupAge time.Duration) ID {
	rangeSize := max(1, (catalog.MaxMemberID-int64(floor))/memberIDRangeDivisor)
	return floor + ID(int64(backupAge/memberIDInterval)%rangeSize)
}
