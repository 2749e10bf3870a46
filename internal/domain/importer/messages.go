package importer

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple keyHistory batch batchRequest batchReply progressRequest Progress Report Counts Finding
//msgp:vartuple Changes KeyChanges Deletion changesRequest change
//msgp:replace machine.VersionID with:string
//msgp:replace Protocol with:uint8
//msgp:limit arrays:65536 maps:16

// keyHistory holds the versions of a key, oldest first.
type keyHistory struct {
	Name string
	// Versions is empty if there are more than maxBatchVersionCount. The worker then lists them.
	Versions []machine.SourceVersion
}

// batch holds all keys of the source in the range (After, Through].
type batch struct {
	Keys []keyHistory
	// Through is empty in the last batch.
	After, Through string
}

// batchRequest starts a batch, or asks for its result if Batch is nil.
type batchRequest struct {
	// ID is random for each attempt.
	ID     uint64
	Bucket catalog.BucketID
	Run    catalog.Revision
	Batch  *batch
}

type batchReply struct {
	Report Report
	IsDone bool
	// IncompleteKeys holds the indexes in Changes.Keys of the keys with a version or an edit that is not applied.
	IncompleteKeys []int
	// Protocol is that of the site that answers a message of a Sender.
	Protocol Protocol
	// FailedDeletions holds the elements of KeyChanges.Deleted that are not applied.
	FailedDeletions []change
}

// change names a version of a key.
type change struct{ Name, VersionID string }

// Changes is a message from one site of a catalog.Link to the other. It may arrive at any later time, and repeatedly.
type Changes struct {
	Link string
	Keys []KeyChanges
	// NeedsBackfill means that events are lost.
	NeedsBackfill bool
	// Protocol is that of the Sender.
	Protocol Protocol
}

// KeyChanges is the state of a key after some of its events.
type KeyChanges struct {
	Name string
	// Sequencer is that of the latest event, so that messages for different events differ.
	Sequencer []byte
	// Versions holds the versions of the key, oldest first. A long history is divided among consecutive messages.
	Versions []machine.SourceVersion
	// Edited names the versions whose tags or lock have changed.
	Edited  []machine.VersionID
	Deleted []Deletion
	// ExpiredWrite is the Digest of object.History.ExpiredWrite.
	ExpiredWrite uint64
	// PendingEdits is object.History.PendingEdits, and adds to Edited.
	PendingEdits []machine.PendingEdit
	// RetaggedExpiries is object.History.RetaggedExpiries.
	RetaggedExpiries []uint64
	// LaterWrite holds the first PUT or DELETE of a client in the later messages of a divided history, or else their first marker.
	// No element of Versions is then current.
	LaterWrite []machine.SourceVersion
	// UnreplacedWrite is object.History.UnreplacedWrite.
	UnreplacedWrite uint64
	// ExpiredWriteModifiedAt and UndeletedAt are the other fields of object.History.ExpiredWrite.
	ExpiredWriteModifiedAt, UndeletedAt int64
}

// Deletion is the removal of one version by a client or a lifecycle rule.
type Deletion struct {
	ID machine.VersionID
	// Time is in Unix milliseconds.
	Time int64
	// IsExpiry means that a lifecycle rule has removed the version, and that no client has deleted it.
	IsExpiry bool
	// IsExpiryMarker means that a lifecycle rule had also added the version, so that it was no client's write.
	IsExpiryMarker bool
}

// changesRequest starts the worker with ID unless it exists, and asks for its result.
type changesRequest struct {
	ID      uint64
	Bucket  catalog.BucketID
	Run     catalog.Revision
	Changes Changes
	// AccessKeyID has signed Changes, and a gateway has authorized it under BucketRevision.
	AccessKeyID    string           `msg:",omitempty"`
	BucketRevision catalog.Revision `msg:",omitempty"`
}

type progressRequest struct {
	Route  catalog.Route
	Bucket catalog.BucketID
}

// Progress is the state of the latest run of an import that has begun.
type Progress struct {
	Run catalog.Revision `json:"-"`
	// Marker is the name through which all keys are done, and Committed covers those. Another coordinator continues there.
	Marker    string `json:"done_through,omitempty"`
	Committed Report `json:"-"`
	// Report also covers the work beyond Marker.
	Report Report `json:"report"`
	// StartedAt and UpdatedAt are reference times in Unix milliseconds.
	StartedAt int64 `json:"started_at_ms"`
	UpdatedAt int64 `json:"updated_at_ms"`
	IsDone    bool  `json:"done"`
	// LastError is the cause of a recent retry.
	LastError string `json:"last_error,omitempty"`
	// IsBlocked means that the latest listing has failed with ErrSourceReplaced or ErrSourceRefused, which LastError then describes.
	// The run still retries, but needs an operator.
	IsBlocked bool `json:"blocked,omitempty"`
}

// Report is the outcome of a range of keys.
type Report struct {
	Counts Counts `json:"counts"`
	// Findings holds up to maxFindingCount, the most severe first.
	Findings []Finding `json:"findings,omitempty"`
}

// Counts has the number of versions with each outcome.
type Counts struct {
	KeyCount  int64 `json:"keys"`
	ByteCount int64 `json:"transferred_bytes"`
	Imported  int64 `json:"imported"`
	// Unverified is the share of Imported for which the source has neither an MD5 nor a checksum.
	Unverified int64 `json:"imported_without_digest"`
	Unchanged  int64 `json:"unchanged"`
	Updated    int64 `json:"updated"`
	Deleted    int64 `json:"deleted_here"`
	// Each of the remaining outcomes is a Finding.
	Failed      int64 `json:"failed"`
	Conflicting int64 `json:"conflicting"`
	Missing     int64 `json:"missing"`
	Different   int64 `json:"different"`
	Vanished    int64 `json:"changed_during_run"`
	Extra       int64 `json:"absent_at_source"`
}

// Finding describes a version that differs between the buckets.
type Finding struct {
	Kind      string `json:"kind"`
	Name      string `json:"key"`
	VersionID string `json:"version_id"`
	Message   string `json:"message,omitempty"`
}
