package object

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

// EstimateGetMemory returns the number of bytes that a Body of size bytes buffers.
func EstimateGetMemory(policy ring.Policy, size int64) int64 {
	return min(size, blob.GetReadMemory(policy))
}

// EstimatePutMemory returns the number of bytes that a Payload of size bytes buffers. size may be UnknownSize.
func EstimatePutMemory(policy ring.Policy, size int64) int64 {
	const hasherSize = hashChunkCount * hashChunkSize
	if size == UnknownSize {
		return maxBufferedSize + hasherSize + blob.GetUploadMemory(policy, false)
	}
	return min(size, hasherSize+blob.GetUploadMemory(policy, true))
}

// EstimateCopyMemory returns the number of bytes that a copy of size bytes buffers. size may be UnknownSize.
func EstimateCopyMemory(source, destination ring.Policy, size int64) int64 {
	if size == UnknownSize {
		size = MaxPutSize
	}
	chunkSize := min(size, copyChunkSize)
	return chunkSize + EstimateGetMemory(source, chunkSize) + EstimatePutMemory(destination, size)
}
