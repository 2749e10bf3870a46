package object

import (
	"math"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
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
	if err := machine.Decode(encoded, message); err != nil {
		return nil, err
	}
	decoded.Add(ref.ID, message, decodedSizeFactor*len(encoded)+lru.EntryOverhead)
	return message, nil
}

// readRawPage includes the removed versions. The caller must not modify the result.
func (h *objectRequest) readRawPage(ref machine.PageRef) ([]machine.Descriptor, error) {
	decoded, err := readMetadataBlob(h, h.pages, ref.Blob)
	if err != nil {
		return nil, err
	}
	return decoded.Versions, nil
}

// readPage returns the versions that remain in a page. The caller must not modify them.
func (h *objectRequest) readPage(ref machine.PageRef) ([]machine.Descriptor, error) {
	versions, err := h.readRawPage(ref)
	return machine.SelectRemaining(&ref, versions), err
}

// readAllVersions returns a copy of inline, followed by the versions of pages.
func (h *objectRequest) readAllVersions(inline []machine.Descriptor, pages []machine.PageRef) ([]machine.Descriptor, error) {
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
func (h *objectRequest) readVersionParts(version *machine.Descriptor) ([]machine.Part, error) {
	if version.PartCount == 0 {
		return []machine.Part{{Number: 1, Timestamp: version.Timestamp, MD5: version.MD5, Checksum: version.Checksum, Blob: version.Blob}}, nil
	}
	decoded, err := readMetadataBlob(h, h.manifests, version.Blob)
	if err != nil {
		return nil, err
	}
	return decoded.Parts, nil
}

// makePageRef leaves the Blob zero.
func makePageRef(versions []machine.Descriptor) machine.PageRef {
	ref := machine.PageRef{Oldest: math.MaxInt64, VersionCount: len(versions)}
	for index := range versions {
		position := versions[index].Timestamp
		if versions[index].TrashedBy != 0 {
			position = versions[index].TrashedAt
		}
		ref.Newest, ref.Oldest = max(ref.Newest, position), min(ref.Oldest, position)
		ref.ByteCount += versions[index].Size
		ref.ColdClassByteCount += versions[index].ColdClassSize()
	}
	return ref
}

// PageInfo is what the record of a key knows of one page.
type PageInfo struct {
	Blob blob.Ref
	// Contents is "versions", "trashed versions" or "uploads", and EntryCount their number.
	Contents   string
	EntryCount int
	ByteCount  int64
}

// ListPages reads only the record of key.
func (s *Service) ListPages(key catalog.Key) (pages []PageInfo, err error) {
	h, err := s.openKey(key)
	if err != nil {
		return nil, err
	}
	value, err := h.readValue()
	addPages := func(contents string, refs ...machine.PageRef) {
		for _, ref := range refs {
			pages = append(pages, PageInfo{Blob: ref.Blob, Contents: contents, EntryCount: ref.VersionCount, ByteCount: ref.ByteCount})
		}
	}
	addPages("versions", value.Pages...)
	addPages("trashed versions", value.TrashPages...)
	for _, ref := range value.UploadPages {
		addPages("uploads", ref.Page)
	}
	return pages, err
}

// DropPages removes all or none of the pages with ids from the record of key, and so everything that they describe, locked or not.
// deadline is a reference time in Unix milliseconds. Only package removal calls it, with evidence that the pages are lost.
func (s *Service) DropPages(key catalog.Key, ids []blob.ID, deadline int64) error {
	h, err := s.openKey(key)
	if err == nil {
		_, err = h.commitBuffered(&mutation{key: key, command: machine.Command{DropLost: &machine.DropLostCommand{Pages: ids, Deadline: deadline}}})
	}
	return err
}
