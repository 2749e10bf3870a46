package machine

import (
	"time"
)

// checkReservedID refuses a Put that can no longer have the ID reserved, which may be nil.
func (u *update) checkReservedID(reserved *Selector) error {
	if reserved != nil && reserved.IsNull == (u.configuration.Versioning == VersioningEnabled) {
		return NewError(CodeSlowDown, "the versioning of the bucket changed during the copy")
	}
	return nil
}

// assignReservedID replaces the ID of added. Its default retention, and the noncurrent age of its predecessor, still begin at the commit.
// If the key has issued previousTimestamp since the reservation, added keeps the position of its commit, and so is relocated.
func (u *update) assignReservedID(added *Descriptor, reserved *Selector, previousTimestamp int64) {
	if reserved == nil || reserved.IsNull {
		return
	}
	u.recordClusterTimeAge()
	if reserved.Timestamp <= previousTimestamp {
		added.ReservedTimestamp, added.Nonce, u.result.Timestamp = reserved.Timestamp, reserved.Nonce, reserved.Timestamp
		u.openImportMark().RelocationCount++
		return
	}
	added.Timestamp, added.Nonce = reserved.Timestamp, reserved.Nonce
	added.ClusterTimeLag = uint32(max(ConvertTimestamp(added.Timestamp).Sub(u.input.ClusterTime), 0) / time.Second)
	u.value.LastTimestamp, u.result.Timestamp = max(u.value.LastTimestamp, added.Timestamp), added.Timestamp
}
