package machine

import (
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/register"
)

// Summary is what the listing index holds about a key. It is zero for a tombstone.
type Summary struct {
	// Current is nil if the key has no version, or if its current version is a delete marker.
	Current *CurrentVersion
	// HasOtherVersions means that a delete marker or a noncurrent version exists, so that a
	// listing of versions needs Service.ListVersions.
	HasOtherVersions bool
	// Uploads holds the newest open multipart uploads, oldest first. If Hidden.UploadCount is larger, a listing
	// of uploads needs Service.ListUploads.
	Uploads []UploadInfo
	Hidden  HiddenUsage
	// ColdClassByteCount is the size of the current and noncurrent versions that have a cold storage class.
	ColdClassByteCount int64
}

// HiddenUsage is what a key stores besides Summary.Current and its trash.
type HiddenUsage struct {
	// NoncurrentCount counts the noncurrent versions and all delete markers.
	NoncurrentCount, NoncurrentByteCount int64
	// PartByteCount is the size of the acknowledged parts of the open uploads, replaced parts included.
	UploadCount, PartByteCount int64
}

func (v *Value) SumHiddenUsage() HiddenUsage {
	usage := HiddenUsage{UploadCount: int64(len(v.Uploads))}
	for index := range v.Versions {
		if version := &v.Versions[index]; index > 0 || version.IsDeleteMarker {
			usage.NoncurrentCount++
			usage.NoncurrentByteCount += version.Size
		}
	}
	for _, ref := range v.Pages {
		usage.NoncurrentCount += int64(ref.VersionCount)
		usage.NoncurrentByteCount += ref.ByteCount
	}
	for index := range v.Uploads {
		usage.PartByteCount += v.Uploads[index].PartByteCount
	}
	for index := range v.UploadPages {
		usage.UploadCount += int64(v.UploadPages[index].Page.VersionCount)
		usage.PartByteCount += v.UploadPages[index].Page.ByteCount
	}
	return usage
}

// CurrentVersion describes the version that a GET returns.
type CurrentVersion struct {
	// VersionID is never "".
	VersionID VersionID
	Size      int64
	// ETag has no quotes.
	ETag string
	// LastModified has whole milliseconds.
	LastModified      time.Time
	ChecksumAlgorithm checksum.Algorithm
	ChecksumType      checksum.Type
	StorageClass      lifecycle.StorageClass
}

// Summarize decodes the state of the record of an object key.
func Summarize(state register.State) (Summary, error) {
	var summary Summary
	var value Value
	if err := value.DecodeState(&state); err != nil {
		return summary, err
	}
	summary.HasOtherVersions, summary.Hidden = len(value.Versions) > 0, value.SumHiddenUsage()
	summary.ColdClassByteCount = value.sumColdClassSizes()
	if current := value.FindCurrent(); current != nil && !current.IsDeleteMarker {
		summary.HasOtherVersions = len(value.Versions) > 1 || len(value.Pages) > 0
		summary.Current = &CurrentVersion{
			current.FormatID(), current.Size, current.FormatETag(), current.ModifiedAt(),
			current.Checksum.Algorithm, current.Checksum.Type(), current.Attributes.StorageClass,
		}
	}
	for index := range value.Uploads {
		summary.Uploads = append(summary.Uploads, value.Uploads[index].MakeInfo())
	}
	return summary, nil
}
