package s3

import (
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
)

const (
	// responseMemoryFactor is the multiple of its size that a response occupies, with the buffers that it has outgrown.
	responseMemoryFactor = 2
	// maxEscapedByteSize is the length of a reference such as "&#x1f;".
	maxEscapedByteSize = 6
	// maxEntrySize bounds the XML of one object, part, bucket, rule or deletion, without its key.
	maxEntrySize = 1 << 10
	// maxKeyExpansionMemory covers all open uploads of one key, or one page of its versions, which a listing reads whatever its limit is.
	maxKeyExpansionMemory = 8 << 20
	minDeletionSize       = int64(len("<Object><Key>k</Key></Object>"))
	// maxResponseWriteSize is the unit in which admission control sees the progress of a response.
	maxResponseWriteSize = 1 << 20
)

// estimateResponseMemory bounds the memory of the response to an authorized request whose body has documentSize bytes. The
// request reserves it before it has any effect. Other responses are small, or are documents that the catalog holds anyway.
func (t *target) estimateResponseMemory(documentSize int64) int64 {
	var size int64
	switch t.request.operation.name {
	case "ListObjects", "ListObjectsV2":
		size = t.request.estimatePageSize("max-keys")
	case "ListObjectVersions":
		size = t.request.estimatePageSize("max-keys") + maxKeyExpansionMemory
	case "ListMultipartUploads":
		size = t.request.estimatePageSize("max-uploads") + maxKeyExpansionMemory
	case "ListParts", "GetObjectAttributes":
		size = object.MaxPageSize * maxEntrySize
	case "ListBuckets", "GetTenantUsage":
		size = int64(len(t.requester.listVisibleBuckets())) * maxEntrySize
	case "GetBucketLifecycleConfiguration":
		size = int64(len(t.bucket.Configurations[object.LifecycleDocument]))
		size = maxEscapedByteSize*size + min(size, object.MaxPageSize)*maxEntrySize
	case "DeleteObjects":
		// An error message repeats the key.
		entryCount := min(documentSize/minDeletionSize, maxDeleteCount)
		size = maxEscapedByteSize*(documentSize+min(documentSize, entryCount*maxKeyLength)) + entryCount*maxEntrySize
	}
	return responseMemoryFactor * size
}

// estimatePageSize counts no entry for an invalid limit, which the listing refuses.
func (r *request) estimatePageSize(limitParameter string) int64 {
	limit, _ := parseCount(r.Query, limitParameter, listing.MaxPageSize)
	return int64(min(limit, listing.MaxPageSize)*(maxEscapedByteSize*maxKeyLength+maxEntrySize) + maxEscapedByteSize*len(r.exchange.RawQuery))
}
