package object

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// Anchor is the value of the record of an anchor key.
type Anchor = machine.Anchor

// RetiredAnchorsID is machine.RetiredAnchorsID.
var RetiredAnchorsID = machine.RetiredAnchorsID

// SupportsColdClasses reports whether m lets a version have another storage class than lifecycle.Standard.
func SupportsColdClasses(m *catalog.Map) bool {
	return m.HasRing(ring.Cold)
}

// ResolveStorageClass returns the class that a new version or upload gets if its request states name.
func (s *Service) ResolveStorageClass(name string) lifecycle.StorageClass {
	if name == "" || !SupportsColdClasses(s.maps.Current()) {
		return lifecycle.Standard
	}
	return lifecycle.ParseStorageClass(name)
}

// DiscoverStorageClass is ResolveStorageClass for a write to target by a process that may have missed the creation of the cold ring.
func (s *Service) DiscoverStorageClass(target Target, name string) (lifecycle.StorageClass, error) {
	if name == "" || !lifecycle.ParseStorageClass(name).IsCold() {
		return lifecycle.Standard, nil
	}
	h, err := s.openTarget(target)
	if err == nil {
		err = convertError(s.blobs.DiscoverColdRing(h.key), CodeSlowDown)
	}
	return s.ResolveStorageClass(name), err
}

// GetContentPolicy returns the policy that stores the bytes of a version of class in bucket.
func GetContentPolicy(bucket *catalog.Bucket, class lifecycle.StorageClass) ring.Policy {
	if class.IsCold() {
		return ring.Cold
	}
	return bucket.Policy
}

// needsAnchor reports whether the blob of c holds bytes of a cold class in a hot bucket. Manifests and pages stay with their record.
func (h *objectRequest) needsAnchor(c *machine.Command) bool {
	return c.PutPart != nil && c.PutPart.Blob.IsAnchored ||
		c.Put != nil && c.Put.Version.PartCount == 0 && c.Put.Version.Attributes.HasAnchoredBlobs(h.bucket)
}

// uploadFunc stores a blob under the key, the ID and the origin of write.
type uploadFunc func(write register.Write) (*blob.Upload, error)

// anchorError is the failed commit of an anchor.
type anchorError struct {
	error
	// commitErr is the error of register.Records.Commit.
	commitErr error
}

func (e anchorError) Unwrap() error { return e.error }

// uploadAnchored stores the blob id in the cold ring, and commits anchor for it. A write to the object with anchor.Origin
// may introduce the result.
func (h *objectRequest) uploadAnchored(id blob.ID, anchor Anchor, uploadBlob uploadFunc) (*blob.Upload, error) {
	write, err := h.records.Begin(catalog.MakeAnchorKey(h.key, id), anchor.Origin.Class)
	if err == nil {
		err = h.records.CheckUploadSpace(write.Key)
	}
	if err != nil {
		return nil, err
	}
	write.ID = id
	upload, err := uploadBlob(write)
	if err != nil {
		h.abandonUpload(write, err)
		return nil, err
	}
	anchor.Blob = upload.Ref
	command := machine.Encode(&machine.Command{PutAnchor: &anchor})
	encoded, commitErr := h.records.Commit(write, register.Change{Command: command, Authorizer: h.authorizer, Upload: upload})
	if _, err = decodeResult(encoded, commitErr); err != nil {
		// The abandonment has no effect if the anchor was applied. That of the object's write then releases it.
		h.records.Abandon(write)
		if GetCode(err) == CodeServiceUnavailable {
			err = machine.NewError(CodeSlowDown, "commit the anchor of blob=%x: %v", id, err)
		}
		return nil, anchorError{error: err, commitErr: commitErr}
	}
	anchored := *upload
	anchored.Ref.IsAnchored, anchored.Origin = true, anchor.Origin
	return &anchored, nil
}

// DecodeAnchor requires a live record of an anchor key.
func DecodeAnchor(record *register.Record) (anchor Anchor, err error) {
	err = machine.Decode(record.State.Value, &anchor)
	return anchor, err
}

func listAnchorReferences(record *register.Record) (References, error) {
	references := References{record: record, isComplete: true}
	if !record.IsLive() {
		return references, nil
	}
	anchor, err := DecodeAnchor(record)
	if err != nil {
		return References{}, err
	}
	references.Blobs = []blob.Ref{anchor.Blob}
	return references, nil
}

// ReadReferences is ListReferences for the latest record of an object key.
func (s *Service) ReadReferences(key catalog.Key) (References, error) {
	read, err := s.records.Read(key, register.ReadOptions{WithHistory: true})
	if err != nil {
		return References{}, err
	}
	return s.ListReferences(key, read.Record)
}

// ReferenceCache lets consecutive anchor keys of one object share a read of its record. It must be younger than their records.
type ReferenceCache struct {
	objectKey  catalog.Key
	references References
	err        error
}

// IsAbandoned reports whether the object of the anchor key has been read, and shows the write of its blob as abandoned.
func (c *ReferenceCache) IsAbandoned(key catalog.Key) bool {
	return key.Kind() == catalog.KindAnchor && c.objectKey == key.ObjectKey() && c.references.record.IsAbandoned(key.AnchoredBlobID())
}

// ListRetainedBlobs is ListReferences, but also retains the blob of a missing anchor while its object references it.
// Only a rebuild of one of the two partitions leads to that state.
func (s *Service) ListRetainedBlobs(key catalog.Key, record *register.Record, cache *ReferenceCache) (References, error) {
	references, err := s.ListReferences(key, record)
	if err != nil || record.IsLive() || key.Kind() != catalog.KindAnchor {
		return references, err
	}
	if cache.objectKey != key.ObjectKey() {
		cache.objectKey = key.ObjectKey()
		cache.references, cache.err = s.ReadReferences(cache.objectKey)
	}
	ref, isReferenced := cache.references.FindBlob(key.AnchoredBlobID())
	switch {
	case isReferenced:
		ref.IsAnchored = false
		references.Blobs = []blob.Ref{ref}
	case cache.err != nil:
		return References{}, cache.err
	}
	return references, nil
}
