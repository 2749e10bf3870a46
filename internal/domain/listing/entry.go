package listing

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/version"
)

// view is one kind of listing. The values are part of the disk and wire formats.
type view = uint8

const (
	objectView view = iota
	versionView
	uploadView
	viewCount
)

// formatVersion is the first byte of every index record.
const formatVersion = 2

// maxEntrySize lets a record hold any one entry with its name.
const maxEntrySize = maxPayloadSize - catalog.MaxNameLength - maxEntryOverhead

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
)

// entry is what the index holds for one name:
//
//	format(1) views(1) source_version(20) size(8) details [hidden_usage(32)]
//
// views has one bit for each view that shows the name. An entry that no view shows is a tombstone,
// and ends after source_version.
type entry []byte

func makeTombstone(source version.Version) entry {
	return source.AppendOrdered(append(make([]byte, 0, sizeOffset), formatVersion, 0))
}

func makeEntry(source version.Version, summary object.Summary) entry {
	var views byte
	var size int64
	stored := details{HasOtherVersions: summary.HasOtherVersions}
	if current := summary.Current; current != nil {
		views, size = 1<<objectView|1<<versionView, current.Size
		stored.VersionID, stored.ETag, stored.LastModified = string(current.VersionID), current.ETag, current.LastModified.UnixMilli()
		stored.ChecksumAlgorithm, stored.ChecksumType = uint8(current.ChecksumAlgorithm), uint8(current.ChecksumType)
	}
	if summary.HasOtherVersions {
		views |= 1 << versionView
	}
	if len(summary.Uploads) > 0 || summary.Hidden.UploadCount > 0 {
		views |= 1 << uploadView
	}
	for _, upload := range summary.Uploads {
		stored.Uploads = append(stored.Uploads, storedUpload{
			upload.UploadID, upload.InitiatedAt.UnixMilli(), uint8(upload.ChecksumAlgorithm), uint8(upload.ChecksumType),
		})
	}
	if views == 0 {
		return makeTombstone(source)
	}
	encoded := source.AppendOrdered(append(make([]byte, 0, detailsOffset+stored.Msgsize()), formatVersion, views))
	// The generated encoder of a struct of plain fields cannot fail.
	encoded, _ = stored.MarshalMsg(binary.BigEndian.AppendUint64(encoded, uint64(size)))
	if hidden := summary.Hidden; hidden != (object.HiddenUsage{}) {
		encoded[viewsOffset] |= hiddenUsageFlag
		for _, count := range [...]int64{hidden.NoncurrentCount, hidden.NoncurrentByteCount, hidden.UploadCount, hidden.PartByteCount} {
			encoded = binary.BigEndian.AppendUint64(encoded, uint64(count))
		}
	}
	return encoded
}

// parseEntry checks all of value that the accessors of entry read.
func parseEntry(value []byte) (entry, error) {
	if len(value) < sizeOffset || value[0] != formatVersion || (value[viewsOffset] != 0 && len(value) <= detailsOffset) ||
		(value[viewsOffset]&hiddenUsageFlag != 0 && len(value) <= detailsOffset+hiddenUsageSize) {
		return nil, fmt.Errorf("index entry %.32x is malformed or not of format_version=%d", value, formatVersion)
	}
	return value, nil
}

func (e entry) source() version.Version { return version.ParseOrdered(e[sourceOffset:]) }

// raiseSource returns e, or a copy with the source version minSource if that is higher. e may be nil.
func (e entry) raiseSource(minSource version.Version) entry {
	if e == nil || !e.source().Less(minSource) {
		return e
	}
	raised := bytes.Clone(e)
	minSource.AppendOrdered(raised[:sourceOffset])
	return raised
}

// getViews returns 0 for a nil entry.
func (e entry) getViews() byte {
	if e == nil {
		return 0
	}
	return e[viewsOffset] &^ hiddenUsageFlag
}

func (e entry) isTombstone() bool { return e.getViews() == 0 }

func (e entry) isShownIn(v view) bool { return e.getViews()&(1<<v) != 0 }

func (e entry) size() int64 { return int64(binary.BigEndian.Uint64(e[sizeOffset:])) }

func (e entry) decodeHiddenUsage() object.HiddenUsage {
	if e[viewsOffset]&hiddenUsageFlag == 0 {
		return object.HiddenUsage{}
	}
	getCount := func(index int) int64 { return int64(binary.BigEndian.Uint64(e[len(e)-hiddenUsageSize+8*index:])) }
	return object.HiddenUsage{
		NoncurrentCount: getCount(0), NoncurrentByteCount: getCount(1), UploadCount: getCount(2), PartByteCount: getCount(3),
	}
}

// decodeUsage requires an entry that is not a tombstone.
func (e entry) decodeUsage() Usage {
	hidden := e.decodeHiddenUsage()
	usage := Usage{0, e.size(), hidden.NoncurrentCount, hidden.NoncurrentByteCount, hidden.UploadCount, hidden.PartByteCount}
	if e.isShownIn(objectView) {
		usage.ObjectCount = 1
	}
	return usage
}

// supersedes reports whether e replaces stored. The higher source version wins. Two entries of one
// version differ only when a rebuild corrects the index, and then a tombstone is final.
func (e entry) supersedes(stored entry) bool {
	if order := e.source().Compare(stored.source()); order != 0 {
		return order > 0
	}
	return !stored.isTombstone() && !bytes.Equal(e, stored)
}

// decodeSummary is the inverse of makeEntry for an entry that is not a tombstone.
func decodeSummary(value []byte) (object.Summary, error) {
	e, err := parseEntry(value)
	if err != nil || e.isTombstone() {
		return object.Summary{}, err
	}
	var stored details
	if _, err := stored.UnmarshalMsg(e[detailsOffset:]); err != nil {
		return object.Summary{}, fmt.Errorf("decode index entry: %w", err)
	}
	summary := object.Summary{HasOtherVersions: stored.HasOtherVersions, Hidden: e.decodeHiddenUsage()}
	if e.isShownIn(objectView) {
		summary.Current = &object.CurrentVersion{
			VersionID: object.VersionID(stored.VersionID), Size: e.size(), ETag: stored.ETag,
			LastModified:      time.UnixMilli(stored.LastModified).UTC(),
			ChecksumAlgorithm: checksum.Algorithm(stored.ChecksumAlgorithm), ChecksumType: checksum.Type(stored.ChecksumType),
		}
	}
	for _, upload := range stored.Uploads {
		summary.Uploads = append(summary.Uploads, object.UploadInfo{
			UploadID: upload.ID, InitiatedAt: time.UnixMilli(upload.InitiatedAt).UTC(),
			ChecksumAlgorithm: checksum.Algorithm(upload.ChecksumAlgorithm), ChecksumType: checksum.Type(upload.ChecksumType),
		})
	}
	return summary, nil
}
