package object

import (
	"cmp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// VersionBlobs is a version with the blobs that a GET of it reads.
type VersionBlobs struct {
	// Info is zero for the versions of an unreadable page.
	Info
	// Page is the blob that holds the descriptor, or zero if the record does.
	Page blob.ID
	// Blobs holds the manifest and the bytes. It holds no empty blob.
	Blobs []blob.Ref
	// Err is set if Blobs is partial, because the page or the manifest was unreadable.
	Err error
}

// ListVersionBlobs returns the versions of record, the chosen record of the object key, without its
// delete markers and its trash. One element with Err stands for all versions of an unreadable page.
func (s *Service) ListVersionBlobs(key catalog.Key, record *register.Record) []VersionBlobs {
	h, err := s.openKey(key)
	var value objectValue
	if err = cmp.Or(err, value.decodeRecord(record)); err != nil {
		return []VersionBlobs{{Err: err}}
	}
	var listed []VersionBlobs
	addVersions := func(versions []descriptor, page blob.ID) {
		for index := range versions {
			if versions[index].IsDeleteMarker {
				continue
			}
			collector := referenceCollector{objectRequest: h}
			collector.addVersions(versions[index : index+1])
			listed = append(listed, VersionBlobs{
				Info: versions[index].makeInfo(), Page: page, Blobs: collector.references.Blobs, Err: collector.firstErr,
			})
		}
	}
	addVersions(value.Versions, blob.ID{})
	for _, ref := range value.Pages {
		versions, err := h.readPage(ref)
		if err != nil {
			listed = append(listed, VersionBlobs{Page: ref.Blob.ID, Err: err})
		}
		addVersions(versions, ref.Blob.ID)
	}
	return listed
}
