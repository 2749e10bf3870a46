package object

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/base/lru"
	"ringstore/internal/replication/blob"
)

const (
	// metadataCacheCapacity bounds the decoded pages of a Service, and its decoded manifests.
	metadataCacheCapacity = 8 << 20
	// decodedSizeFactor approximates the memory that one encoded byte occupies once decoded.
	decodedSizeFactor = 3
)

// readMetadataBlob returns a decoded page or manifest, which the caller must not modify.
func readMetadataBlob[T any, P interface {
	*T
	msgp.Unmarshaler
}](h *objectRequest, decoded *lru.Cache[blob.ID, P], ref blob.Ref) (P, error) {
	if message, found := decoded.Find(ref.ID); found {
		return message, nil
	}
	release, err := h.admitMetadataRead(ref)
	if err != nil {
		return nil, err
	}
	defer release()
	encoded, err := h.blobs.ReadAll(h.key, ref, nil)
	if err != nil {
		return nil, convertError(err, CodeServiceUnavailable)
	}
	message := P(new(T))
	if err := decode(encoded, message); err != nil {
		return nil, err
	}
	decoded.Add(ref.ID, message, decodedSizeFactor*len(encoded)+lru.EntryOverhead)
	return message, nil
}

// readRawPage includes the removed versions. The caller must not modify the result.
func (h *objectRequest) readRawPage(ref pageRef) ([]descriptor, error) {
	decoded, err := readMetadataBlob(h, h.pages, ref.Blob)
	if err != nil {
		return nil, err
	}
	return decoded.Versions, nil
}

// readPage returns the versions that remain in a page. The caller must not modify them.
func (h *objectRequest) readPage(ref pageRef) ([]descriptor, error) {
	versions, err := h.readRawPage(ref)
	return selectRemaining(&ref, versions), err
}

// readAllVersions returns a copy of inline, followed by the versions of pages.
func (h *objectRequest) readAllVersions(inline []descriptor, pages []pageRef) ([]descriptor, error) {
	versions := slices.Clone(inline)
	for _, ref := range pages {
		paged, err := h.readPage(ref)
		if err != nil {
			return nil, err
		}
		versions = append(versions, paged...)
	}
	return versions, nil
}

// readVersionParts returns the manifest's parts or, for any other version, its bytes as one part.
func (h *objectRequest) readVersionParts(version *descriptor) ([]part, error) {
	if version.PartCount == 0 {
		return []part{{Number: 1, Timestamp: version.Timestamp, MD5: version.MD5, Checksum: version.Checksum, Blob: version.Blob}}, nil
	}
	decoded, err := readMetadataBlob(h, h.manifests, version.Blob)
	if err != nil {
		return nil, err
	}
	return decoded.Parts, nil
}

// makePageRef leaves the Blob zero.
func makePageRef(versions []descriptor) pageRef {
	ref := pageRef{Oldest: math.MaxInt64, VersionCount: len(versions)}
	for index := range versions {
		position := versions[index].Timestamp
		if versions[index].TrashedBy != 0 {
			position = versions[index].TrashedAt
		}
		ref.Newest, ref.Oldest = max(ref.Newest, position), min(ref.Oldest, position)
		ref.ByteCount += versions[index].Size
	}
	return ref
}

func (r *pageRef) isRemoved(index int) bool {
	return index >= 0 && index/8 < len(r.Removed) && r.Removed[index/8]>>(index%8)&1 != 0
}

// countElements includes the removed ones.
func (r *pageRef) countElements() int {
	count := r.VersionCount
	for _, removed := range r.Removed {
		count += bits.OnesCount8(removed)
	}
	return count
}

func (r *pageRef) hasIndex(index int) bool { return 0 <= index && index < r.countElements() }

func (r *pageRef) countRemainingBefore(end int) (count int) {
	for index := range end {
		if !r.isRemoved(index) {
			count++
		}
	}
	return count
}

// markRemoved requires an index that remains.
func (r *pageRef) markRemoved(index int, byteCount int64) {
	r.Removed = append(r.Removed, make([]byte, max(index/8+1-len(r.Removed), 0))...)
	r.Removed[index/8] |= 1 << (index % 8)
	r.VersionCount, r.ByteCount = r.VersionCount-1, r.ByteCount-byteCount
}

// selectRemaining returns elements itself if none is removed.
func selectRemaining[T any](ref *pageRef, elements []T) []T {
	if len(ref.Removed) == 0 {
		return elements
	}
	remaining := make([]T, 0, ref.VersionCount)
	for index := range elements {
		if !ref.isRemoved(index) {
			remaining = append(remaining, elements[index])
		}
	}
	return remaining
}

// A spill extends the newest page while that is smaller than mergedPageSize bytes.
const mergedPageSize = 128 << 10
