package blob

import "ringstore/internal/cluster/ring"

// GetReadMemory returns the number of bytes that one ReadRange buffers at most.
func GetReadMemory(policy ring.Policy) int64 {
	if policy == ring.Hot {
		return (readWindow + 1) * maxHotSpanSize
	}
	return (readWindow + 1) * coldExtentSize
}

// GetUploadMemory returns the number of bytes that one UploadStream buffers at most: the extents in transfer with
// their parity, the one being read and, for UnknownSize, the staging buffer.
func GetUploadMemory(policy ring.Policy, isSizeKnown bool) int64 {
	extentSize := getMaxExtentSize(policy)
	size := uploadWindow*extentSize*countFragments(policy)/CountDataFragments(policy) + extentSize
	if !isSizeKnown {
		size += extentSize
	}
	return int64(size)
}
