package object

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
)

//go:generate go tool msgp -file command.go -io=false -tests=false -unexported
//msgp:vartuple command result selector pagedVersion putCommand deleteCommand editCommand repageCommand
//msgp:vartuple removeCommand uploadCommand restoreCommand countPartCommand promotion pagedDeletion
//msgp:vartuple pagedUpload repageUploadsCommand sourceCondition
//msgp:vartuple dropLostCommand
//msgp:replace VersionID with:string
//msgp:limit arrays:4096 maps:16

// command has exactly one operation. New operations are appended.
type command struct {
	// LocalTime is the wall clock of the issuer, in Unix microseconds.
	LocalTime int64
	// Nonce is that of the version that the command may add.
	Nonce uint32
	// Page is set if the version that the operation selects lies in a page.
	Page *pagedVersion
	// Promotion is set if the operation may remove the last version above the pages.
	Promotion *promotion
	// PagedUpload is set if the upload that the operation names lies in a page.
	PagedUpload *pagedUpload

	Put          *putCommand
	Delete       *deleteCommand
	Edit         *editCommand
	CreateUpload *openUpload
	AbortUpload  *uploadCommand
	PutPart      *part
	Repage       *repageCommand

	// Only a node may issue Remove, RepageTrash and Restore.
	Remove      *removeCommand
	RepageTrash *repageCommand
	Restore     *restoreCommand

	CountPart *countPartCommand
	// DeletePaged applies whole or not at all.
	DeletePaged   []pagedDeletion
	RepageUploads *repageUploadsCommand
	// Only a node may issue DropLost.
	DropLost *dropLostCommand
	// KeepsPart refuses a PutPart that would change a part.
	KeepsPart bool
}

// selector names a version. The zero selector names the current one, and IsNull the null one.
type selector struct {
	IsNull    bool
	Timestamp int64
	Nonce     uint32
}

// pagedVersion is what the issuer of a command read in a page. Pages are immutable, so it holds as long as the
// record names PageID and has not removed Index.
type pagedVersion struct {
	PageID blob.ID
	// Version is nil if the page lacks the selected version.
	Version *descriptor
	Index   int
	// Replacement is the page after an edit, with the same indexes.
	Replacement blob.Ref
}

// promotion offers the newest versions of the newest page, in order, for a return to the record.
type promotion struct {
	Candidates []pagedVersion
}

// pagedUpload is pagedVersion for an upload.
type pagedUpload struct {
	PageID blob.ID
	Index  int
	Upload openUpload
}

// pagedDeletion is one element of a batch.
type pagedDeletion struct {
	Delete deleteCommand
	Page   pagedVersion
}

// putCommand adds Version. If Version.Upload is set, it also closes that upload and takes its Attributes.
type putCommand struct {
	Version    descriptor
	Conditions WriteConditions
	// Source is set for a copy within one key.
	Source *sourceCondition
}

// sourceCondition requires that Requested still selects the version Read.
type sourceCondition struct {
	Requested, Read selector
	// CopiesTags also requires that the source still has the tags of the new version.
	CopiesTags bool
}

// restoreCommand replaces the versions and the trash of a key, provided that both are as its issuer read them.
type restoreCommand struct {
	// Digest is the result of objectValue.computeRestoreDigest for the value that the issuer read.
	Digest     [16]byte
	Versions   []descriptor
	Pages      []pageRef
	Trash      []descriptor
	TrashPages []pageRef
	// Deadline, unless it is 0, is the reference time in Unix milliseconds from which the command is refused.
	Deadline int64
}

// dropLostCommand holds the arguments of Service.DropPages.
type dropLostCommand struct {
	Pages    []blob.ID
	Deadline int64
}

type deleteCommand struct {
	Selector         selector
	Conditions       DeleteConditions
	BypassGovernance bool
}

// editCommand changes the attributes of a version that are set in it.
type editCommand struct {
	Selector         selector
	ReplacesTags     bool
	Attributes       Attributes
	SetsRetention    bool
	BypassGovernance bool
	ReplacesACL      bool
	// Authorized, if set, holds the tags and the ACL that permitted the edit. The version must still have them.
	Authorized *Attributes
}

// removeCommand executes a Removal.
type removeCommand struct {
	Kind RemovalKind
	// Selector names an exact version: IsNull is false also for a null version.
	Selector selector
	Upload   catalog.UploadID
	Permit   Permit
	// Size, DueAt and Stage are those of the Removal.
	Size  int64
	DueAt int64
	Stage ExpiryStage
}

type uploadCommand struct {
	ID catalog.UploadID
}

// countPartCommand adds a committed part to the usage of its upload.
type countPartCommand struct {
	Upload catalog.UploadID
	Size   int64
}

// repageCommand moves versions from the record to its pages, and changes nothing that a client sees.
type repageCommand struct {
	// Replaced holds the pages that Added supersedes.
	Replaced []blob.ID
	Added    *pageRef
	// Spilled holds the versions of the record that Added contains, as its writer read them.
	Spilled []descriptor
	// Following holds the pages after Added into which the one of Replaced is split.
	Following []pageRef
}

// repageUploadsCommand stores the remaining uploads of Replaced, followed by Spilled, in the page Added.
type repageUploadsCommand struct {
	// Replaced may be nil. It and Spilled, which is a prefix of the record's uploads, are as the writer of Added read them.
	Replaced *pageRef
	Spilled  []openUpload
	Added    blob.Ref
	// Following is nil or the page after Replaced. Added then holds the uploads of both.
	Following *pageRef
}

// result is the Outcome.Result of every command.
type result struct {
	Refusal        *Error
	Timestamp      int64
	VersionID      VersionID
	IsDeleteMarker bool
	// ShouldSpill asks the issuer to move old versions, or the uploads, to a page.
	ShouldSpill bool
}
