package machine

import (
	"fmt"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file removal_types.go -io=false -tests=false
//msgp:vartuple Removal Permit
//msgp:replace VersionID with:string

// RemovalKind is the reason for a Removal. The values are part of the disk and wire formats.
type RemovalKind uint8

// The removal kinds.
const (
	// ExpireVersion applies a lifecycle rule: it moves a version to the trash, or adds a delete marker.
	ExpireVersion RemovalKind = iota + 1
	// PurgeVersion moves a version of a purging bucket to the trash.
	PurgeVersion
	// ExpireUpload aborts a multipart upload under a lifecycle rule.
	ExpireUpload
	// PurgeUpload aborts a multipart upload of a purging bucket.
	PurgeUpload
	// ClearPart replaces the record of a part of a closed upload with a tombstone.
	ClearPart
	// EmptyTrash drops the trashed versions of a key whose retention has passed, or starts a retention that is pending.
	EmptyTrash
	// ReleaseAnchor replaces the anchor of a blob that its object excludes with a tombstone.
	ReleaseAnchor
	// TransitionVersion gives a version a colder storage class, and replaces its replicas with anchored blobs.
	TransitionVersion
	// MirrorDelete is the Descriptor.TrashedBy of a version that the other site of a catalog.Link has deleted. No Removal has it.
	MirrorDelete
)

var RemovalKindNames = [...]string{
	ExpireVersion: "expire-version", PurgeVersion: "purge-version", ExpireUpload: "expire-upload",
	PurgeUpload: "purge-upload", ClearPart: "clear-part", EmptyTrash: "empty-trash", ReleaseAnchor: "release-anchor",
	TransitionVersion: "transition-version", MirrorDelete: "mirror-delete",
}

func (k RemovalKind) String() string {
	if k == 0 || int(k) >= len(RemovalKindNames) {
		return fmt.Sprintf("removal-kind-%d", uint8(k))
	}
	return RemovalKindNames[k]
}

// Removal is a request for a record update that no client made. It carries no authority: the update
// checks every condition again.
type Removal struct {
	Kind RemovalKind
	// Key is a part key for ClearPart, an anchor key for ReleaseAnchor, and otherwise an object key.
	Key catalog.Key
	// VersionID is set for ExpireVersion, PurgeVersion and TransitionVersion. It is never NullVersion, which could also
	// name a later write.
	VersionID VersionID
	// Upload is set for ExpireUpload and PurgeUpload.
	Upload catalog.UploadID
	// RuleID is only for logs and dry runs.
	RuleID string
	// Size, in bytes, and DueAt, the time in Unix milliseconds from which the rule applies, are for the circuit breakers.
	// The update refuses a Size below that of the version or upload, and a DueAt after that of the rule.
	Size  int64
	DueAt int64
	// Stage is for the circuit breakers too. The update refuses one that is neither 0 nor that of the version.
	Stage ExpiryStage
}

// ExpiryStage is one of the three removals by which rules expire an object of a versioned bucket, or 0 for any other.
// It is 0 before cluster version 3.
type ExpiryStage uint8

// The stages, in their order.
const (
	// StageAddMarker hides the current version, and trashes none.
	StageAddMarker ExpiryStage = iota + 1
	// StageRemoveHiddenVersion trashes the version that the current delete marker has hidden in StageAddMarker.
	StageRemoveHiddenVersion
	// StageRemoveMarker trashes that marker, or one by which an expiry has replaced a null version, once its key has no other version.
	StageRemoveMarker
)

// Permit holds the terms under which the controllers allowed a removal.
type Permit struct {
	// Epoch must be the ring epoch that the coordinator knows.
	Epoch ring.Epoch
	// Revision is a catalog revision that has the latest change to the bucket. The coordinator must
	// know it, and no later change to the bucket.
	Revision catalog.Revision
	// ExpiresAt is a reference time in Unix milliseconds.
	ExpiresAt int64
	// ClusterTime, in Unix milliseconds, is recent. The coordinator's may be old, which would shorten the trash retention.
	ClusterTime int64
}
