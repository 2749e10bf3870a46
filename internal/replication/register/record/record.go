// Package record defines the stored and wire formats of a record, its history, and the markers of a replica.
package record

import (
	"bytes"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
)

//go:generate go tool msgp -file record.go -io=false -tests=false
//msgp:vartuple Record Lineage State History Arrival AppliedWrite Entry

// State is the part of a record that a Machine defines.
type State struct {
	Value []byte `msg:",zerocopy"`
	// IsTombstone means that the record references no blob and may be reclaimed with its Value.
	IsTombstone bool
	// ProbeBlob is the blob whose local copy a probe may return, or nil.
	ProbeBlob *blob.ID
}

// Record is the immutable contents of one register at one version.
type Record struct {
	Version version.Version
	State   State
	// WrittenAt is the catalog.Environment.GetStampTime of the last change, in Unix milliseconds.
	WrittenAt int64
	// Attached holds the inline blobs that travel in the Accept of this record.
	Attached []blob.ID
	// Revision is the oldest catalog revision under which a write of this proposal was authorized, or 0.
	Revision catalog.Revision
	// History is nil in a record that was read without it.
	History *History
	// Stage is zero in a record from before cluster version 3.
	Stage Stage
	// ContentVersion is the version whose contents this record repeats, or nil for a new change. It is nil in a record from before cluster version 3.
	ContentVersion *version.Version
	// ReplacesAbsentKey means that the key was absent before the proposal of Version. It is false in a record from before cluster version 3.
	ReplacesAbsentKey bool
	// ReplacedVersion is the version that the proposal of Version replaces, if only its coordinator has read that and its checkpoint
	// is above it. It is nil for an absent key, and before cluster version 4.
	ReplacedVersion *version.Version
	// Lineage belongs to ContentVersion. It is nil if it is unknown, as before cluster version 5.
	Lineage *Lineage
}

// Lineage describes the earlier proposals of the contents of a re-proposal.
type Lineage struct {
	// IsChosen means that the contents are known to be chosen. The other fields are then empty.
	IsChosen bool
	// Versions ascends from Record.ContentVersion to the version that the re-proposal repeats.
	Versions []version.Version
	// ReplacesAbsentKey is that of the first proposal.
	ReplacesAbsentKey bool
}

// Stage is the role of a record in an internal update. The values are part of the disk and wire formats.
type Stage uint8

// The stages. Every other record has the zero Stage.
const (
	// StageIntent has the contents of its predecessor. A minority may hold a successor.
	StageIntent Stage = iota + 1
	// StageExecution has the result of the update.
	StageExecution
)

// History is what a record remembers of past writes. Its bounds never decrease.
type History struct {
	// Writes holds the recent client writes, oldest first.
	Writes []AppliedWrite
	// DiscardedThrough is at or above the version of every applied write that Writes lacks, except
	// those that their gateways have acknowledged.
	DiscardedThrough version.Version
	// BlobFences holds, for each class, the lowest upload start version of a blob that an update may introduce.
	BlobFences [blob.ClassCount]version.Version
	// AcknowledgedThrough is the highest version of a write that left Writes because it was acknowledged.
	AcknowledgedThrough version.Version
	// LatestArrival is the latest among the applied writes with a Change.Request. It is nil before cluster version 4.
	LatestArrival *Arrival
}

// Arrival is the time at which the request of a client write began to arrive at its gateway.
type Arrival struct {
	// CoordinatorTime is a clockReading.Time of the process that held Ballot.
	Ballot          version.Ballot
	CoordinatorTime int64
	// ReferenceTime, in Unix milliseconds, is for the coordinators of later ballots.
	ReferenceTime int64
	// IsAwaitedReplacement means that the write has put or deleted a value, and that its client awaits the response.
	IsAwaitedReplacement bool
	// These times are in microseconds on the clock of CoordinatorTime, or 0. The coordinator received an awaited replacement at
	// ReceivedAt. UploadStartedAt is a lower bound of the first byte of the latest unawaited upload under Ballot.
	ReceivedAt, UploadStartedAt int64
	// ClusterTime, in Unix seconds, is the last that the coordinator had received. OffsetAge is the number of seconds beyond a minute
	// for which it had received no later one, and so may have missed a step of ReferenceTime. Both are 0 before cluster version 5.
	ClusterTime, OffsetAge int64
	// These fields identify the request that was applied last, even if it did not arrive last. They are 0 unless it is an unawaited
	// one that has put or deleted a value, and so before cluster version 5.
	ConnectionID, RequestNumber uint64
}

// AppliedWrite records that a write took effect.
type AppliedWrite struct {
	ID      blob.ID
	Version version.Version
	// AppliedAt is a reference time in Unix seconds.
	AppliedAt uint32
	Class     blob.Class
	Result    []byte `msg:",zerocopy"`
}

// Entry is a record with its key. Record is nil if the key is absent.
type Entry struct {
	Key    catalog.Key
	Record *Record
	// IsUndecided means that Record is unknown. Only a read with ReadOptions.WithUndecided sets it.
	IsUndecided bool `msg:"-"`
}

// GetVersion returns the zero version for an absent key.
func (r *Record) GetVersion() version.Version {
	if r == nil {
		return version.Version{}
	}
	return r.Version
}

// IsLive reports whether r exists and is not a tombstone.
func (r *Record) IsLive() bool { return r != nil && !r.State.IsTombstone }

// MayHaveAcknowledgedBlob reports whether a blob of origin may belong to a write that has left the history
// early. Raising the fence above such a blob fails no client, because a buffered upload is repeated.
func (r *Record) MayHaveAcknowledgedBlob(origin blob.Origin) bool {
	return r != nil && r.History != nil && origin.Class == blob.Buffered && origin.UploadStartVersion.Less(r.History.AcknowledgedThrough)
}

// ExcludesBlob reports whether no update after the chosen record r can introduce the blob: its
// write has been applied, or its upload started below the fence. r must have its History.
func (r *Record) ExcludesBlob(id blob.ID, origin blob.Origin) bool {
	return r.History.FindWrite(id) != nil || origin.UploadStartVersion.Less(r.History.BlobFences[origin.Class])
}

// AbandonedResult is the AppliedWrite.Result of an abandoned write. MessagePack never uses this byte.
var AbandonedResult = []byte{0xc1}

// IsAbandoned reports whether the chosen record r, which may be nil, shows that the write id has never been
// applied and never will be. The record of an object key also shows that for its parts.
func (r *Record) IsAbandoned(id blob.ID) bool {
	if r == nil || r.History == nil {
		return false
	}
	write := r.History.FindWrite(id)
	return write != nil && bytes.Equal(write.Result, AbandonedResult)
}

// An update that no client has issued, such as a removal or a restore, takes two proposals.
//
// Invariants:
//   - Its command is evaluated only after a record with StageIntent is chosen.
//   - No read returns such a record. The coordinator first replaces it, under the lock of its key.
//
// So a read that begins after the evaluation either returns the update, or chooses a record above its proposal.

// IsIntent reports whether r exists and has StageIntent.
func (r *Record) IsIntent() bool { return r != nil && r.Stage == StageIntent }

// GetContentVersion returns the version at which the contents of r were first proposed.
func (r *Record) GetContentVersion() version.Version {
	if r != nil && r.ContentVersion != nil {
		return *r.ContentVersion
	}
	return r.GetVersion()
}

// GetReplacedVersion returns the version that the proposal of r replaces, which is zero for an absent key. r may be nil.
func (r *Record) GetReplacedVersion() (replaced version.Version, isKnown bool) {
	if r != nil && r.ReplacedVersion != nil {
		return *r.ReplacedVersion, true
	}
	return version.Version{}, r != nil && r.ReplacesAbsentKey
}

// DescendsFrom reports whether the contents of r are later than those of other, and include all its writes and fences.
func (r *Record) DescendsFrom(other *Record) bool {
	for class, fence := range other.History.BlobFences {
		// The fences of an absent key rise with every reclaimed tombstone of its partition.
		if r.History.BlobFences[class].Less(fence) && !other.GetContentVersion().IsZero() {
			return false
		}
	}
	omittedThrough := version.Max(r.History.DiscardedThrough, r.History.AcknowledgedThrough)
	return other.GetContentVersion().Less(r.GetContentVersion()) && !slices.ContainsFunc(other.History.Writes, func(write AppliedWrite) bool {
		if own := r.History.FindWrite(write.ID); own != nil {
			// Another attempt of the same write is no descendant.
			return own.Version != write.Version
		}
		return omittedThrough.Less(write.Version)
	})
}
