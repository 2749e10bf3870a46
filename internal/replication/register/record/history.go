package record

import (
	"slices"
	"time"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
)

const (
	// HistoryAge is how long a record remembers a write. It exceeds writeTimeout plus sequenceLifetime.
	HistoryAge = 30 * time.Second
	// maxHistoryLength bounds the writes that the record of a popular key remembers.
	maxHistoryLength = 2 * MaxSharedUpdates
	// MaxSharedUpdates bounds the updates of one proposal.
	MaxSharedUpdates = 128
)

// Clone returns a copy of h with capacity for one more write.
func (h *History) Clone() *History {
	cloned := *h
	cloned.Writes = append(make([]AppliedWrite, 0, len(h.Writes)+1), h.Writes...)
	return &cloned
}

// FindWrite returns nil if Writes lacks id.
func (h *History) FindWrite(id blob.ID) *AppliedWrite {
	for index := range h.Writes {
		if h.Writes[index].ID == id {
			return &h.Writes[index]
		}
	}
	return nil
}

// RaiseBlobFence raises the fence of class to at least fence.
func (h *History) RaiseBlobFence(class blob.Class, fence version.Version) {
	h.BlobFences[class] = version.Max(h.BlobFences[class], fence)
}

// AddWrite appends write and drops the entries that are too old or too many. An old entry raises
// the fence of its class, so that the record still excludes its blob. A streamed upload may last
// for orphanAge, so the entries of that class stay at least as long.
func (h *History) AddWrite(write AppliedWrite, orphanAge time.Duration) {
	maxAges := [blob.ClassCount]time.Duration{blob.Buffered: HistoryAge, blob.Streamed: max(HistoryAge, orphanAge)}
	excessCount := len(h.Writes) + 1 - maxHistoryLength
	h.Writes = slices.DeleteFunc(h.Writes, func(earlier AppliedWrite) bool {
		isOld := time.Duration(int64(write.AppliedAt)-int64(earlier.AppliedAt))*time.Second > maxAges[earlier.Class]
		if !isOld && excessCount <= 0 {
			return false
		}
		if isOld {
			h.RaiseBlobFence(earlier.Class, earlier.Version)
		}
		h.DiscardedThrough = version.Max(h.DiscardedThrough, earlier.Version)
		excessCount--
		return true
	})
	h.Writes = append(h.Writes, write)
}
