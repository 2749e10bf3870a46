package object

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// Verdict is what a chosen record proves about a stored blob of its key.
type Verdict uint8

// The verdicts.
const (
	// Keep means that nothing is proven: a write may still introduce the blob, or it may be referenced.
	Keep Verdict = iota
	// Referenced means that the blob is in References.Blobs.
	Referenced
	// NeedsFence means that the blob is old and unreferenced. It becomes Garbage once an update has
	// raised the record's fence for the blob's class.
	NeedsFence
	// Garbage means that neither this record nor any later one references the blob.
	Garbage
)

func (v Verdict) String() string {
	return [...]string{Keep: "keep", Referenced: "referenced", NeedsFence: "needs-fence", Garbage: "garbage"}[v]
}

// References holds the blobs that one chosen record references. The zero References keeps every blob.
type References struct {
	// Blobs is ordered by ID, and holds no empty blob. The anchored ones lie in another partition.
	Blobs []blob.Ref
	// Unreadable holds the page or manifest that each failure has concerned, or a zero ID for a failure of another kind.
	Unreadable []blob.ID

	record      *register.Record
	openUploads []catalog.UploadID
	isComplete  bool
}

// ListReferences returns the blobs that record, the chosen record of the object key or nil,
// references: those of its versions and its trash, their pages, manifests and parts, and the parts
// of its open uploads. After an error the result holds the blobs that could be listed, and
// classifies no blob as garbage. key may also be an anchor key.
func (s *Service) ListReferences(key catalog.Key, record *register.Record) (References, error) {
	if key.Kind() == catalog.KindAnchor {
		return listAnchorReferences(record)
	}
	h, err := s.openKey(key)
	var value machine.Value
	if err = cmp.Or(err, value.DecodeRecord(record)); err != nil {
		return References{}, err
	}
	collector := referenceCollector{objectRequest: h, references: References{record: record}}
	collector.addVersions(value.Versions)
	collector.addVersions(value.Trash)
	for _, ref := range slices.Concat(value.Pages, value.TrashPages) {
		collector.addBlob(ref.Blob)
		versions, err := h.readPage(ref)
		collector.recordError(ref.Blob.ID, err)
		collector.addVersions(versions)
	}
	collector.addUploads(&value)
	slices.SortFunc(collector.references.Blobs, func(a, b blob.Ref) int { return compareBlobID(a, b.ID) })
	collector.references.isComplete = collector.firstErr == nil
	return collector.references, collector.firstErr
}

type referenceCollector struct {
	objectRequest objectRequest
	references    References
	firstErr      error
}

func (c *referenceCollector) recordError(source blob.ID, err error) {
	if err != nil {
		c.firstErr, c.references.Unreadable = cmp.Or(c.firstErr, err), append(c.references.Unreadable, source)
	}
}

func (c *referenceCollector) addBlob(ref blob.Ref) {
	if ref.Size > 0 {
		c.references.Blobs = append(c.references.Blobs, ref)
	}
}

func (c *referenceCollector) addVersions(versions []machine.Descriptor) {
	for index := range versions {
		c.addBlob(versions[index].Blob)
		if versions[index].PartCount == 0 {
			continue
		}
		parts, err := c.objectRequest.readVersionParts(&versions[index])
		c.recordError(versions[index].Blob.ID, err)
		for partIndex := range parts {
			c.addBlob(parts[partIndex].Blob)
		}
	}
}

// addUploads reads the parts of all open uploads in one scan.
func (c *referenceCollector) addUploads(value *machine.Value) {
	var uploads []machine.OpenUpload
	for index := range value.UploadPages {
		ref := &value.UploadPages[index]
		c.addBlob(ref.Page.Blob)
		paged, err := c.objectRequest.readUploadPage(ref)
		c.recordError(ref.Page.Blob.ID, err)
		uploads = append(uploads, paged...)
	}
	uploads = append(uploads, value.Uploads...)
	if len(uploads) == 0 {
		return
	}
	ids := make([]catalog.UploadID, len(uploads))
	for index := range uploads {
		ids[index] = uploads[index].ID
	}
	slices.SortFunc(ids, compareUploadIDs)
	c.references.openUploads = ids
	c.recordError(blob.ID{}, c.objectRequest.scanParts(ids[0], ids[len(ids)-1], 0, func(id catalog.UploadID, stored *machine.Part) bool {
		if _, isOpen := slices.BinarySearchFunc(ids, id, compareUploadIDs); isOpen {
			c.addBlob(stored.Blob)
		}
		return true
	}))
}

func compareUploadIDs(a, b catalog.UploadID) int { return bytes.Compare(a[:], b[:]) }

func compareBlobID(ref blob.Ref, id blob.ID) int { return bytes.Compare(ref.ID[:], id[:]) }

// FindBlob returns the element of r.Blobs with the ID.
func (r *References) FindBlob(id blob.ID) (blob.Ref, bool) {
	if index, found := slices.BinarySearchFunc(r.Blobs, id, compareBlobID); found {
		return r.Blobs[index], true
	}
	return blob.Ref{}, false
}

// Classify returns the verdict on a stored blob of the key. The record must be chosen, and have its
// History. For a part, it must come from a linearizable read that began after the copy was seen: an
// earlier one may precede the creation of the upload.
func (r *References) Classify(id blob.ID, origin blob.Origin, clusterTime time.Time, orphanAge time.Duration) Verdict {
	if _, found := r.FindBlob(id); found {
		return Referenced
	}
	isPart := origin.Upload != nil
	switch {
	case !r.isComplete || origin.Class >= blob.ClassCount || r.record != nil && r.record.History == nil:
		return Keep
	case r.record.IsAbandoned(id):
		return Garbage
	case isPart && slices.Contains(r.openUploads, *origin.Upload):
		// A CompleteUpload that read this part before it was replaced may still commit.
		return Keep
	case r.record != nil && (isPart || r.record.ExcludesBlob(id, origin)):
		return Garbage
	case clusterTime.Sub(time.UnixMilli(origin.CreatedAt)) >= orphanAge:
		return NeedsFence
	}
	return Keep
}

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
	var value machine.Value
	if err = cmp.Or(err, value.DecodeRecord(record)); err != nil {
		return []VersionBlobs{{Err: err}}
	}
	var listed []VersionBlobs
	addVersions := func(versions []machine.Descriptor, page blob.ID) {
		for index := range versions {
			if versions[index].IsDeleteMarker {
				continue
			}
			collector := referenceCollector{objectRequest: h}
			collector.addVersions(versions[index : index+1])
			listed = append(listed, VersionBlobs{
				Info: versions[index].MakeInfo(), Page: page, Blobs: collector.references.Blobs, Err: collector.firstErr,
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

// MayHaveVersions is false only if the latest record of the object key has no version and no delete marker, as in a deleted bucket.
func (s *Service) MayHaveVersions(key catalog.Key) bool {
	var value machine.Value
	read, err := s.records.Read(key, register.ReadOptions{})
	return err != nil || value.DecodeRecord(read.Record) != nil || len(value.Versions)+len(value.Pages) > 0
}
