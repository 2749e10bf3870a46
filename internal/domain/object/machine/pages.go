package machine

import (
	"math/bits"
)

func (r *PageRef) IsRemoved(index int) bool {
	return index >= 0 && index/8 < len(r.Removed) && r.Removed[index/8]>>(index%8)&1 != 0
}

// countElements includes the removed ones.
func (r *PageRef) countElements() int {
	count := r.VersionCount
	for _, removed := range r.Removed {
		count += bits.OnesCount8(removed)
	}
	return count
}

func (r *PageRef) hasIndex(index int) bool { return 0 <= index && index < r.countElements() }

func (r *PageRef) countRemainingBefore(end int) (count int) {
	for index := range end {
		if !r.IsRemoved(index) {
			count++
		}
	}
	return count
}

// markRemoved requires an index that remains.
func (r *PageRef) markRemoved(index int, byteCount int64) {
	r.Removed = append(r.Removed, make([]byte, max(index/8+1-len(r.Removed), 0))...)
	r.Removed[index/8] |= 1 << (index % 8)
	r.VersionCount, r.ByteCount = r.VersionCount-1, r.ByteCount-byteCount
}

// SelectRemaining returns elements itself if none is removed.
func SelectRemaining[T any](ref *PageRef, elements []T) []T {
	if len(ref.Removed) == 0 {
		return elements
	}
	remaining := make([]T, 0, ref.VersionCount)
	for index := range elements {
		if !ref.IsRemoved(index) {
			remaining = append(remaining, elements[index])
		}
	}
	return remaining
}

// A spill extends the newest page while that is smaller than mergedPageSize bytes.
const MergedPageSize = 128 << 10

// HasRoom reports whether the remaining elements are estimated to occupy less than mergedPageSize bytes.
func (r *PageRef) HasRoom() bool {
	return r.EstimateRemainingSize() < MergedPageSize
}

func (r *PageRef) EstimateRemainingSize() int {
	return int(r.Blob.Size) * r.VersionCount / r.countElements()
}
