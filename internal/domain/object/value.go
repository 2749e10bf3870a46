package object

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
)

// The bounds of a record. Sizes are msgp's upper estimates, in bytes. A record that is near several
// of them at once may reach register.MaxValueSize first.
const (
	// Above either spill bound, a writer moves all but keptVersionCount versions to a page.
	spillVersionCount = 16
	spillVersionsSize = 16 << 10
	keptVersionCount  = 2
	spillInterval     = 16
	// At either of these bounds, no version is added until a spill has succeeded.
	maxRecordVersionCount = 256
	maxRecordVersionsSize = 48 << 10
	// At this bound, the trash moves to a page before it takes another version.
	maxRecordTrashSize = 16 << 10

	// promotedVersionsSize is the size at which no further version returns from a page to the record.
	promotedVersionsSize = 2 << 10

	maxPageCount = 256
	// At maxRecordUploadsSize, all uploads move to a page before the record takes another. From minSpilledUploadsSize
	// on, they move when the record needs the room.
	maxRecordUploadsSize  = 16 << 10
	minSpilledUploadsSize = 4 << 10
	// At this number of partCounter elements, a page of uploads is rewritten before the record takes another.
	maxPartCounterCount = 256
)

func (v *objectValue) decodeState(state *register.State) error {
	if len(state.Value) == 0 && state.IsTombstone {
		return nil
	}
	return decodeWith(state.Value, (*objectValue)(nil), v.UnmarshalMsg)
}

// decodeRecord leaves v empty for an absent key.
func (v *objectValue) decodeRecord(record *register.Record) error {
	if record == nil {
		return nil
	}
	if err := v.decodeState(&record.State); err != nil {
		return err
	}
	v.recordVersion = record.Version
	if v.hasTrash() && hasFormatVersion1(record) {
		v.markTrashUnverified()
	}
	return nil
}

func (v *objectValue) encodeState() *register.State {
	if !v.hasTrash() {
		v.NullReplacedAt, v.DeletedRanges = 0, nil
	}
	state := &register.State{Value: encode(v), IsTombstone: len(v.Versions)+len(v.Uploads)+len(v.UploadPages) == 0 && !v.hasTrash()}
	if current := v.findCurrent(); current != nil && current.isSmall() {
		probeBlob := current.Blob.ID
		state.ProbeBlob = &probeBlob
	}
	return state
}

func (v *objectValue) findCurrent() *descriptor {
	if len(v.Versions) == 0 {
		return nil
	}
	return &v.Versions[0]
}

func (v *objectValue) hasTrash() bool { return len(v.Trash)+len(v.TrashPages) > 0 }

func (v *objectValue) hasOneVersion() bool { return len(v.Versions) == 1 && len(v.Pages) == 0 }

// findVersionIndex returns the index in versions of the one that s selects, or -1.
func findVersionIndex(versions []descriptor, s selector) int {
	for index := range versions {
		version := &versions[index]
		if s == (selector{}) || s.IsNull && version.IsNull || version.Timestamp == s.Timestamp && version.Nonce == s.Nonce {
			return index
		}
	}
	return -1
}

// findPageIndex returns the index of the only page that can hold the version that s selects, or -1.
func (v *objectValue) findPageIndex(s selector) int {
	return slices.IndexFunc(v.Pages, func(ref pageRef) bool { return ref.Oldest <= s.Timestamp && s.Timestamp <= ref.Newest })
}

func (v *objectValue) findUploadIndex(id catalog.UploadID) int {
	return slices.IndexFunc(v.Uploads, func(upload openUpload) bool { return upload.ID == id })
}

// countNewerVersions counts the versions above timestamp, except in a page that covers timestamp.
func (v *objectValue) countNewerVersions(timestamp int64) int {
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

// hasNullVersionBetween reports whether the null version lies in the interval (oldest, newest).
func (v *objectValue) hasNullVersionBetween(oldest, newest int64) bool {
	index := findVersionIndex(v.Versions, selector{IsNull: true})
	return index >= 0 && oldest < v.Versions[index].Timestamp && v.Versions[index].Timestamp < newest
}

// isPagingValid checks the invariants of objectValue that concern pages.
func (v *objectValue) isPagingValid() bool {
	var upperBound int64
	for index := range v.Versions {
		if !v.Versions[index].IsNull {
			upperBound = v.Versions[index].Timestamp
		}
	}
	for _, ref := range v.Pages {
		if ref.Newest >= upperBound || v.hasNullVersionBetween(ref.Oldest, ref.Newest) {
			return false
		}
		upperBound = ref.Oldest
	}
	return true
}

// canSpill allows for a null version, which never moves.
func (v *objectValue) canSpill() bool { return len(v.Versions) > keptVersionCount+1 }

// shouldSpill holds only at every spillInterval-th version of a long record, so that concurrent
// writers of one key do not all write the same page.
func (v *objectValue) shouldSpill() bool {
	if len(v.Versions) > spillVersionCount {
		return len(v.Versions)%spillInterval == 1
	}
	return v.canSpill() && sumSizes(v.Versions) > spillVersionsSize
}

func (v *objectValue) isFull() bool {
	return len(v.Versions) >= maxRecordVersionCount || v.canSpill() && sumSizes(v.Versions) >= maxRecordVersionsSize
}

func (v *objectValue) isTrashFull() bool {
	return sumSizes(v.Trash) >= maxRecordTrashSize
}

func (v *objectValue) areUploadsFull() bool { return sumSizes(v.Uploads) >= maxRecordUploadsSize }

func (v *objectValue) canSpillUploads() bool { return sumSizes(v.Uploads) >= minSpilledUploadsSize }

func (v *objectValue) arePartCountersFull() bool {
	count := 0
	for index := range v.UploadPages {
		count += len(v.UploadPages[index].Counters)
	}
	return count >= maxPartCounterCount
}

func sumSizes[T any, P interface {
	*T
	Msgsize() int
}](messages []T) int {
	size := 0
	for index := range messages {
		size += P(&messages[index]).Msgsize()
	}
	return size
}

func sortVersions(versions []descriptor) {
	slices.SortFunc(versions, func(a, b descriptor) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
}
