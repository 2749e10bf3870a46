package machine

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/replication/register"
)

// The bounds of a record. Sizes are msgp's upper estimates, in bytes. A record that is near several
// of them at once may reach register.MaxValueSize first.
const (
	// Above either spill bound, a writer moves all but keptVersionCount versions to a page.
	SpillVersionCount = 16
	SpillVersionsSize = 16 << 10
	KeptVersionCount  = 2
	spillInterval     = 16
	// At either of these bounds, no version is added until a spill has succeeded.
	maxRecordVersionCount = 256
	MaxRecordVersionsSize = 48 << 10
	// At this bound, the trash moves to a page before it takes another version.
	MaxRecordTrashSize = 16 << 10

	// PromotedVersionsSize is the size at which no further version returns from a page to the record.
	PromotedVersionsSize = 2 << 10

	MaxPageCount = 256
	// At maxRecordUploadsSize, all uploads move to a page before the record takes another. From minSpilledUploadsSize
	// on, they move when the record needs the room.
	maxRecordUploadsSize  = 16 << 10
	minSpilledUploadsSize = 4 << 10
	// At this number of partCounter elements, a page of uploads is rewritten before the record takes another.
	maxPartCounterCount = 256
)

func (v *Value) DecodeState(state *register.State) error {
	if len(state.Value) == 0 && state.IsTombstone {
		return nil
	}
	_, contents := event.SplitValue(state.Value)
	return DecodeWith(contents, (*Value)(nil), v.UnmarshalMsg)
}

// DecodeRecord leaves v empty for an absent key.
func (v *Value) DecodeRecord(record *register.Record) error {
	if record == nil {
		return nil
	}
	if err := v.DecodeState(&record.State); err != nil {
		return err
	}
	v.RecordVersion = record.Version
	if v.HasTrash() && HasFormatVersion1(record) {
		v.markTrashUnverified()
	}
	return nil
}

func (v *Value) EncodeState() *register.State {
	if !v.HasTrash() {
		v.NullReplacedAt, v.DeletedRanges = 0, nil
	}
	state := &register.State{Value: Encode(v), IsTombstone: v.isEmpty() && v.ImportMark == nil}
	if current := v.FindCurrent(); current != nil && current.IsSmall() {
		probeBlob := current.Blob.ID
		state.ProbeBlob = &probeBlob
	}
	return state
}

func (v *Value) isEmpty() bool {
	return len(v.Versions)+len(v.Uploads)+len(v.UploadPages) == 0 && !v.HasTrash()
}

func (v *Value) FindCurrent() *Descriptor {
	if len(v.Versions) == 0 {
		return nil
	}
	return &v.Versions[0]
}

func (v *Value) HasTrash() bool { return len(v.Trash)+len(v.TrashPages) > 0 }

func (v *Value) hasOneVersion() bool { return len(v.Versions) == 1 && len(v.Pages) == 0 }

// FindVersionIndex returns the index in versions of the one that s selects, or -1.
func FindVersionIndex(versions []Descriptor, s Selector) int {
	for index := range versions {
		version := &versions[index]
		if s == (Selector{}) || s.IsNull && version.IsNull || version.Timestamp == s.Timestamp && version.Nonce == s.Nonce {
			return index
		}
	}
	return -1
}

// FindPageIndex returns the index of the only page that can hold the version that s selects, or -1.
func (v *Value) FindPageIndex(s Selector) int {
	return slices.IndexFunc(v.Pages, func(ref PageRef) bool { return ref.Oldest <= s.Timestamp && s.Timestamp <= ref.Newest })
}

func (v *Value) FindUploadIndex(id catalog.UploadID) int {
	return slices.IndexFunc(v.Uploads, func(upload OpenUpload) bool { return upload.ID == id })
}

// CountNewerVersions counts the versions above timestamp, except in a page that covers timestamp.
func (v *Value) CountNewerVersions(timestamp int64) int {
	count := 0
	for index := range v.Versions {
		if v.Versions[index].Timestamp > timestamp {
			count++
		}
	}
	for _, ref := range v.Pages {
		if ref.Oldest > timestamp {
			count += ref.VersionCount
		}
	}
	return count
}

// HasNullVersionBetween reports whether the null version lies in the interval (oldest, newest).
func (v *Value) HasNullVersionBetween(oldest, newest int64) bool {
	index := FindVersionIndex(v.Versions, Selector{IsNull: true})
	return index >= 0 && oldest < v.Versions[index].Timestamp && v.Versions[index].Timestamp < newest
}

// isPagingValid checks the invariants of objectValue that concern pages.
func (v *Value) isPagingValid() bool {
	var upperBound int64
	if index := slices.IndexFunc(v.Versions, func(version Descriptor) bool { return !version.IsNull }); index >= 0 {
		upperBound = v.Versions[index].Timestamp
	}
	for _, ref := range v.Pages {
		if ref.Newest >= upperBound || v.HasNullVersionBetween(ref.Oldest, ref.Newest) {
			return false
		}
		upperBound = ref.Oldest
	}
	return true
}

// HasInsertedVersion reports whether the record holds a version that is not null, and that lies below the newest end of a page.
func (v *Value) HasInsertedVersion() bool {
	return slices.ContainsFunc(v.Versions, func(version Descriptor) bool { return v.IsPositionPaged(&version) })
}

// CanSpill allows for a null version, which never moves.
func (v *Value) CanSpill() bool { return len(v.Versions) > KeptVersionCount+1 }

// shouldSpill holds only at every spillInterval-th version of a long record, so that concurrent
// writers of one key do not all write the same page.
func (v *Value) shouldSpill() bool {
	if len(v.Versions) > SpillVersionCount {
		return len(v.Versions)%spillInterval == 1
	}
	return v.CanSpill() && SumSizes(v.Versions) > SpillVersionsSize
}

func (v *Value) isFull() bool {
	return len(v.Versions) >= maxRecordVersionCount || v.CanSpill() && SumSizes(v.Versions) >= MaxRecordVersionsSize
}

func (v *Value) IsTrashFull() bool {
	return SumSizes(v.Trash) >= MaxRecordTrashSize
}

func (v *Value) AreUploadsFull() bool { return SumSizes(v.Uploads) >= maxRecordUploadsSize }

func (v *Value) CanSpillUploads() bool { return SumSizes(v.Uploads) >= minSpilledUploadsSize }

func (v *Value) ArePartCountersFull() bool {
	count := 0
	for index := range v.UploadPages {
		count += len(v.UploadPages[index].Counters)
	}
	return count >= maxPartCounterCount
}

func SumSizes[T any, P interface {
	*T
	Msgsize() int
}](messages []T) int {
	size := 0
	for index := range messages {
		size += P(&messages[index]).Msgsize()
	}
	return size
}

func SortVersions(versions []Descriptor) {
	slices.SortStableFunc(versions, func(a, b Descriptor) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
}
