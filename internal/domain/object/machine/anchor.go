package machine

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file anchor.go -io=false -tests=false
//msgp:vartuple Anchor

// Anchor is the value of the record of an anchor key. It owns one erasure-coded blob of an object in a hot bucket, so
// that repair, moves and the evidence for removals stay within the cold partition.
//
// Invariants:
//   - It is chosen before any record of the object references its blob.
//   - It is released only after a chosen record of the object has excluded its blob.
type Anchor struct {
	// Blob is not IsAnchored, because it lies in the partition of this record.
	Blob blob.Ref
	// Origin is that of the write in the hot partition that introduces Blob.
	Origin blob.Origin
	// IsTransition means that Blob is a copy of bytes that the object already had.
	IsTransition bool
	// CompletedUpload is the Descriptor.Upload of that version. Origin.Upload is nil then, because a part of a closed upload is garbage.
	CompletedUpload *catalog.UploadID
}

// RetiredAnchorsID, in register.Outcome.Retired, means that the update may have retired anchored blobs.
var RetiredAnchorsID = blob.ID{15: 1}

// putAnchor runs once for a key, which holds the ID of its write.
func (u *update) putAnchor() (*register.State, error) {
	anchor := u.command.PutAnchor
	if anchor.Blob.ID != u.input.Key.AnchoredBlobID() || anchor.Blob.IsAnchored || anchor.Origin.Class >= blob.ClassCount {
		return nil, rpc.Errorf(rpc.CodeInvalid, "the anchor of blob=%x is malformed, or does not match key=%v", anchor.Blob.ID, u.input.Key)
	}
	return &register.State{Value: Encode(anchor)}, nil
}

// releaseAnchor relies on its issuer having read a record of the object that excludes the blob, which is final.
func (u *update) releaseAnchor() (*register.State, error) {
	if err := u.checkPermit(u.command.Remove.Permit); err != nil {
		return nil, err
	}
	u.retired, u.freesSpace = append(u.retired, u.input.Key.AnchoredBlobID()), true
	return &register.State{IsTombstone: true}, nil
}

// HasAnchoredBlobs reports whether the bytes of a version or upload with a, in bucket, lie in the other ring than its record.
func (a *Attributes) HasAnchoredBlobs(bucket *catalog.Bucket) bool {
	return a.StorageClass.IsCold() && bucket.Policy == ring.Hot
}

// retireAnchors follows the removal of a version or upload with attributes.
func (u *update) retireAnchors(attributes *Attributes) {
	if attributes.HasAnchoredBlobs(u.bucket) {
		u.retired = append(u.retired, RetiredAnchorsID)
	}
}

// ColdClassSize returns Size if the version has a cold storage class, and otherwise 0.
func (d *Descriptor) ColdClassSize() int64 {
	if d.Attributes.StorageClass.IsCold() {
		return d.Size
	}
	return 0
}

func (v *Value) sumColdClassSizes() (byteCount int64) {
	for index := range v.Versions {
		byteCount += v.Versions[index].ColdClassSize()
	}
	for index := range v.Pages {
		byteCount += v.Pages[index].ColdClassByteCount
	}
	return byteCount
}
