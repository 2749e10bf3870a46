package machine

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/replication/blob"
)

//go:generate go tool msgp -file command.go -io=false -tests=false -unexported
//msgp:vartuple Command Result Selector PagedVersion PutCommand DeleteCommand EditCommand RepageCommand
//msgp:vartuple RemoveCommand UploadCommand RestoreCommand CountPartCommand Promotion PagedDeletion
//msgp:vartuple PagedUpload RepageUploadsCommand SourceCondition
//msgp:vartuple DropLostCommand
//msgp:replace VersionID with:string
//msgp:replace MergeMode with:uint8
//msgp:replace EditedFields with:uint8
//msgp:limit arrays:4096 maps:16

// Command has exactly one operation. New operations are appended.
type Command struct {
	// LocalTime is the wall clock of the issuer, in Unix microseconds.
	LocalTime int64
	// Nonce is that of the version that the command may add.
	Nonce uint32
	// Page is set if the version that the operation selects lies in a page.
	Page *PagedVersion
	// Promotion is set if the operation may remove the last version above the pages.
	Promotion *Promotion
	// PagedUpload is set if the upload that the operation names lies in a page.
	PagedUpload *PagedUpload

	Put          *PutCommand
	Delete       *DeleteCommand
	Edit         *EditCommand
	CreateUpload *OpenUpload
	AbortUpload  *UploadCommand
	PutPart      *Part
	Repage       *RepageCommand

	// Only a node may issue Remove, RepageTrash and Restore.
	Remove      *RemoveCommand
	RepageTrash *RepageCommand
	Restore     *RestoreCommand

	CountPart *CountPartCommand
	// DeletePaged applies whole or not at all.
	DeletePaged   []PagedDeletion
	RepageUploads *RepageUploadsCommand
	// Only a node may issue DropLost.
	DropLost *DropLostCommand
	// KeepsPart refuses a PutPart that would change a part.
	KeepsPart bool
	// Request is nil unless the issuer knows that the bucket has notification rules.
	Request   *event.Request
	PutAnchor *Anchor
	// Only a node may issue Acknowledge.
	Acknowledge *Acknowledgment
	// RequestedID is the version ID for which the Selector of a client's Delete or Edit stands. It is never NullVersion.
	RequestedID VersionID
	// RelocationCount is the ImportMark.RelocationCount at which the issuer has resolved RequestedID.
	RelocationCount uint64
}

// Selector names a version. The zero selector names the current one, and IsNull the null one.
type Selector struct {
	IsNull    bool
	Timestamp int64
	Nonce     uint32
}

// PagedVersion is what the issuer of a command read in a page. Pages are immutable, so it holds as long as the
// record names PageID and has not removed Index.
type PagedVersion struct {
	PageID blob.ID
	// Version is nil if the page lacks the selected version.
	Version *Descriptor
	Index   int
	// Replacement is the page after an edit, with the same indexes.
	Replacement blob.Ref
	// Duplicates holds the other paged descriptors of the version that a removal selects.
	Duplicates []PagedVersion
}

// Promotion offers the newest versions of the newest page, in order, for a return to the record.
type Promotion struct {
	Candidates []PagedVersion
}

// PagedUpload is pagedVersion for an upload.
type PagedUpload struct {
	PageID blob.ID
	Index  int
	Upload OpenUpload
}

// PagedDeletion is one element of a batch.
type PagedDeletion struct {
	Delete DeleteCommand
	Page   PagedVersion
}

// PutCommand adds Version. If Version.Upload is set, it also closes that upload and takes its Attributes.
type PutCommand struct {
	Version    Descriptor
	Conditions WriteConditions
	// Source is set for a copy within one key.
	Source *SourceCondition
	// Reserved is nil or the ID that a response has already announced.
	Reserved *Selector
	// EventType tells a PUT, a POST and a copy apart.
	EventType event.Type
	// Import, unless it is nil, keeps the identity and the attributes of Version.
	Import *ImportCondition
}

// SourceCondition requires that Requested still selects the version Read.
type SourceCondition struct {
	Requested, Read Selector
	// CopiesTags also requires that the source still has the tags of the new version.
	CopiesTags bool
}

// RestoreCommand replaces the versions and the trash of a key, provided that both are as its issuer read them.
type RestoreCommand struct {
	// Digest is the result of objectValue.computeRestoreDigest for the value that the issuer read.
	Digest     [16]byte
	Versions   []Descriptor
	Pages      []PageRef
	Trash      []Descriptor
	TrashPages []PageRef
	// Deadline, unless it is 0, is the reference time in Unix milliseconds from which the command is refused.
	Deadline int64
	// UndoneMarkers holds the delete markers that Versions and Pages no longer have, if the bucket is replicated.
	UndoneMarkers []removedSource
}

// DropLostCommand holds the arguments of Service.DropPages.
type DropLostCommand struct {
	Pages    []blob.ID
	Deadline int64
}

type DeleteCommand struct {
	Selector         Selector
	Conditions       DeleteConditions
	BypassGovernance bool
	// Mirror is nil for a client's DELETE.
	Mirror *MirroredDeletion
}

// EditCommand changes the attributes of a version that are set in it.
type EditCommand struct {
	Selector         Selector
	ReplacesTags     bool
	Attributes       Attributes
	SetsRetention    bool
	BypassGovernance bool
	ReplacesACL      bool
	// Authorized, if set, holds the tags and the ACL that permitted the edit. The version must still have them.
	Authorized *Attributes
	// Import is nil for a client's edit.
	Import *ImportCondition

	// Merge, unless it is 0, takes the place of the flags above. It needs Import.
	Merge MergeMode
	// EditedFields is what a client's edit adds to Source.EditedFields.
	EditedFields EditedFields
	// CoordinatorTime is the latest Error.ClusterTime that a refusal of the edit has stated, or 0. Only the issuer reads it.
	CoordinatorTime int64 `msg:"-"`
}

// RemoveCommand executes a Removal.
type RemoveCommand struct {
	Kind RemovalKind
	// Selector names an exact version: IsNull is false also for a null version.
	Selector Selector
	Upload   catalog.UploadID
	Permit   Permit
	// Size, DueAt and Stage are those of the Removal.
	Size  int64
	DueAt int64
	Stage ExpiryStage
	// Transition is set for TransitionVersion.
	Transition *TransitionCommand
}

type UploadCommand struct {
	ID catalog.UploadID
}

// CountPartCommand adds a committed part to the usage of its upload.
type CountPartCommand struct {
	Upload catalog.UploadID
	Size   int64
}

// RepageCommand moves versions from the record to its pages, and changes nothing that a client sees.
type RepageCommand struct {
	// Replaced holds the pages that Added supersedes.
	Replaced []blob.ID
	Added    *PageRef
	// Spilled holds the versions of the record that Added contains, as its writer read them.
	Spilled []Descriptor
	// Following holds the pages after Added into which the one of Replaced is split.
	Following []PageRef
}

// RepageUploadsCommand stores the remaining uploads of Replaced, followed by Spilled, in the page Added.
type RepageUploadsCommand struct {
	// Replaced may be nil. It and Spilled, which is a prefix of the record's uploads, are as the writer of Added read them.
	Replaced *PageRef
	Spilled  []OpenUpload
	Added    blob.Ref
	// Following is nil or the page after Replaced. Added then holds the uploads of both.
	Following *PageRef
}

// Result is the Outcome.Result of every command.
type Result struct {
	Refusal        *Error
	Timestamp      int64
	VersionID      VersionID
	IsDeleteMarker bool
	// ShouldSpill asks the issuer to move old versions, or the uploads, to a page.
	ShouldSpill bool
}
