package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/version"
)

// View is one kind of listing. The values are part of the disk and wire formats.
type View = uint8

const (
	ObjectView View = iota
	VersionView
	UploadView
	ViewCount
)

// FormatVersion is the first byte of every index record.
const FormatVersion = 2

// The offsets of the fields of an entry.
const (
	viewsOffset   = 1
	sourceOffset  = 2
	sizeOffset    = sourceOffset + version.EncodedSize
	detailsOffset = sizeOffset + 8
)

const (
	// hiddenUsageFlag, in the byte of the views, means that the entry ends with hidden_usage.
	hiddenUsageFlag = 1 << 7
	hiddenUsageSize = 4 * 8
	// coldClassFlag means that the entry has storage_class and cold_class_bytes.
	coldClassFlag = 1 << 6
	coldClassSize = 1 + 8
)

// Entry is what the index holds for one name:
//
//	format(1) views(1) source_version(20) size(8) details [storage_class(1) cold_class_bytes(8)] [hidden_usage(32)]
//
// views has one bit for each view that shows the name. An entry that no view shows is a tombstone,
// and ends after source_version.
type Entry []byte

func MakeTombstone(source version.Version) Entry {
	return source.AppendOrdered(append(make([]byte, 0, sizeOffset), FormatVersion, 0))
}

func MakeEntry(source version.Version, summary object.Summary) Entry {
	var views byte
	var size int64
	var class lifecycle.StorageClass
	stored := details{HasOtherVersions: summary.HasOtherVersions}
	if current := summary.Current; current != nil {
		views, size = 1<<ObjectView|1<<VersionView, current.Size
		stored.VersionID, stored.ETag, stored.LastModified = string(current.VersionID), current.ETag, current.LastModified.UnixMilli()
		stored.ChecksumAlgorithm, stored.ChecksumType = uint8(current.ChecksumAlgorithm), uint8(current.ChecksumType)
		class = current.StorageClass
	}
	if summary.HasOtherVersions {
		views |= 1 << VersionView
	}
	if len(summary.Uploads) > 0 || summary.Hidden.UploadCount > 0 {
		views |= 1 << UploadView
	}
	for _, upload := range summary.Uploads {
		stored.Uploads = append(stored.Uploads, storedUpload{
			upload.UploadID, upload.InitiatedAt.UnixMilli(), uint8(upload.ChecksumAlgorithm), uint8(upload.ChecksumType),
			uint8(upload.StorageClass), upload.Initiator,
		})
	}
	if views == 0 {
		return MakeTombstone(source)
	}
	encoded := source.AppendOrdered(append(make([]byte, 0, detailsOffset+stored.Msgsize()), FormatVersion, views))
	// The generated encoder of a struct of plain fields cannot fail.
	encoded, _ = stored.MarshalMsg(binary.BigEndian.AppendUint64(encoded, uint64(size)))
	if summary.ColdClassByteCount != 0 || class.IsCold() {
		encoded[viewsOffset] |= coldClassFlag
		encoded = binary.BigEndian.AppendUint64(append(encoded, byte(class)), uint64(summary.ColdClassByteCount))
	}
	if hidden := summary.Hidden; hidden != (object.HiddenUsage{}) {
		encoded[viewsOffset] |= hiddenUsageFlag
		for _, count := range [...]int64{hidden.NoncurrentCount, hidden.NoncurrentByteCount, hidden.UploadCount, hidden.PartByteCount} {
			encoded = binary.BigEndian.AppendUint64(encoded, uint64(count))
		}
	}
	return encoded
}

// ParseEntry checks all of value that the accessors of Entry read.
func ParseEntry(value []byte) (Entry, error) {
	if len(value) < sizeOffset || value[0] != FormatVersion || value[viewsOffset] != 0 && Entry(value).findDetailsEnd() <= detailsOffset {
		return nil, fmt.Errorf("index entry %.32x is malformed or not of format_version=%d", value, FormatVersion)
	}
	return value, nil
}

func (e Entry) Source() version.Version { return version.ParseOrdered(e[sourceOffset:]) }

// RaiseSource returns e, or a copy with the source version minSource if that is higher. e may be nil.
func (e Entry) RaiseSource(minSource version.Version) Entry {
	if e == nil || !e.Source().Less(minSource) {
		return e
	}
	raised := bytes.Clone(e)
	minSource.AppendOrdered(raised[:sourceOffset])
	return raised
}

// Views returns 0 for a nil entry.
func (e Entry) Views() byte {
	if e == nil {
		return 0
	}
	return e[viewsOffset] &^ (hiddenUsageFlag | coldClassFlag)
}

func (e Entry) IsTombstone() bool { return e.Views() == 0 }

func (e Entry) IsShownIn(v View) bool { return e.Views()&(1<<v) != 0 }

func (e Entry) Size() int64 { return int64(binary.BigEndian.Uint64(e[sizeOffset:])) }

func (e Entry) findDetailsEnd() int {
	end := len(e)
	if e[viewsOffset]&hiddenUsageFlag != 0 {
		end -= hiddenUsageSize
	}
	if e[viewsOffset]&coldClassFlag != 0 {
		end -= coldClassSize
	}
	return end
}

// ColdClassByteCount returns that of the object.Summary.
func (e Entry) ColdClassByteCount() int64 {
	if e[viewsOffset]&coldClassFlag == 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(e[e.findDetailsEnd()+1:]))
}

// EstimateColdClassCount returns the number of versions with a cold storage class. Only the size of the noncurrent ones is stored.
func (e Entry) EstimateColdClassCount() (count int64) {
	byteCount, hidden := e.ColdClassByteCount(), e.DecodeHiddenUsage()
	if e.decodeStorageClass().IsCold() {
		count, byteCount = 1, byteCount-e.Size()
	}
	return count + EstimateVersionCount(byteCount, hidden.NoncurrentCount, hidden.NoncurrentByteCount)
}

// EstimateVersionCount returns how many of totalCount equal versions with totalByteCount hold byteCount, rounded up.
func EstimateVersionCount(byteCount, totalCount, totalByteCount int64) int64 {
	if byteCount <= 0 {
		return 0
	}
	return int64(math.Ceil(float64(totalCount) * float64(byteCount) / float64(max(totalByteCount, byteCount))))
}

func (e Entry) decodeStorageClass() lifecycle.StorageClass {
	if e[viewsOffset]&coldClassFlag == 0 {
		return lifecycle.Standard
	}
	return lifecycle.StorageClass(e[e.findDetailsEnd()])
}

func (e Entry) DecodeHiddenUsage() object.HiddenUsage {
	if e[viewsOffset]&hiddenUsageFlag == 0 {
		return object.HiddenUsage{}
	}
	getCount := func(index int) int64 { return int64(binary.BigEndian.Uint64(e[len(e)-hiddenUsageSize+8*index:])) }
	return object.HiddenUsage{
		NoncurrentCount: getCount(0), NoncurrentByteCount: getCount(1), UploadCount: getCount(2), PartByteCount: getCount(3),
	}
}

// Supersedes reports whether e replaces stored. The higher source version wins. Two entries of one
// version differ only when a rebuild corrects the index, and then a tombstone is final.
func (e Entry) Supersedes(stored Entry) bool {
	if order := e.Source().Compare(stored.Source()); order != 0 {
		return order > 0
	}
	return !stored.IsTombstone() && !bytes.Equal(e, stored)
}

// DecodeSummary is the inverse of MakeEntry for an entry that is not a tombstone.
func DecodeSummary(value []byte) (object.Summary, error) {
	e, err := ParseEntry(value)
	if err != nil || e.IsTombstone() {
		return object.Summary{}, err
	}
	var stored details
	if _, err := stored.UnmarshalMsg(e[detailsOffset:]); err != nil {
		return object.Summary{}, fmt.Errorf("decode index entry: %w", err)
	}
	summary := object.Summary{HasOtherVersions: stored.HasOtherVersions, Hidden: e.DecodeHiddenUsage()}
	summary.ColdClassByteCount = e.ColdClassByteCount()
	if e.IsShownIn(ObjectView) {
		summary.Current = &object.CurrentVersion{
			VersionID: object.VersionID(stored.VersionID), Size: e.Size(), ETag: stored.ETag,
			LastModified:      time.UnixMilli(stored.LastModified).UTC(),
			ChecksumAlgorithm: checksum.Algorithm(stored.ChecksumAlgorithm), ChecksumType: checksum.Type(stored.ChecksumType),
			StorageClass: e.decodeStorageClass(),
		}
	}
	for _, upload := range stored.Uploads {
		summary.Uploads = append(summary.Uploads, object.UploadInfo{
			UploadID: upload.ID, InitiatedAt: time.UnixMilli(upload.InitiatedAt).UTC(),
			ChecksumAlgorithm: checksum.Algorithm(upload.ChecksumAlgorithm), ChecksumType: checksum.Type(upload.ChecksumType),
			StorageClass: lifecycle.StorageClass(upload.StorageClass), Initiator: upload.Initiator,
		})
	}
	return summary, nil
}
