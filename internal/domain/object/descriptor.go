package object

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
)

const versionIDSize = 12

func convertTimestamp(timestamp int64) time.Time { return time.UnixMilli(timestamp / 1000) }

func formatVersionID(timestamp int64, nonce uint32) VersionID {
	var raw [versionIDSize]byte
	binary.BigEndian.PutUint64(raw[:], uint64(timestamp))
	binary.BigEndian.PutUint32(raw[8:], nonce)
	return VersionID(hex.EncodeToString(raw[:]))
}

func parseVersionID(id VersionID) (selector, error) {
	if id == "" || id == NullVersion {
		return selector{IsNull: id == NullVersion}, nil
	}
	raw, err := hex.DecodeString(string(id))
	if err != nil || len(raw) != versionIDSize || int64(binary.BigEndian.Uint64(raw)) <= 0 {
		return selector{}, newError(CodeInvalidArgument, "version_id=%.64q is malformed", id)
	}
	return selector{Timestamp: int64(binary.BigEndian.Uint64(raw)), Nonce: binary.BigEndian.Uint32(raw[8:])}, nil
}

// makeSelector returns the selector that matches only d.
func (d *descriptor) makeSelector() selector { return selector{Timestamp: d.Timestamp, Nonce: d.Nonce} }

// isSmall reports whether the bytes are one blob that a probe may return and the cache may hold.
func (d *descriptor) isSmall() bool {
	return d.PartCount == 0 && 0 < d.Size && d.Size <= maxSmallBlobSize
}

// checkReadable returns S3's error if version, which s selected, is nil or a delete marker.
func checkReadable(version *descriptor, s selector) error {
	isCurrent := s == selector{}
	switch {
	case version == nil && isCurrent:
		return &Error{Code: CodeNoSuchKey, Message: "the key does not exist"}
	case version == nil:
		return &Error{Code: CodeNoSuchVersion, Message: "the version does not exist"}
	case version.IsDeleteMarker && isCurrent:
		return &Error{Code: CodeNoSuchKey, Message: "the current version is a delete marker", DeleteMarker: version.formatID()}
	case version.IsDeleteMarker:
		return &Error{
			Code: CodeMethodNotAllowed, Message: "the version is a delete marker",
			DeleteMarker: version.formatID(), DeleteMarkerCreatedAt: convertTimestamp(version.Timestamp).Unix(),
		}
	}
	return nil
}

// formatVisibleID returns "" in a bucket that has never had versioning.
func (c *Configuration) formatVisibleID(version *descriptor) VersionID {
	if c.Versioning == Unversioned && version.IsNull {
		return ""
	}
	return version.formatID()
}

// makeLifecycleVersion takes the number of newer versions, the current one included.
func (d *descriptor) makeLifecycleVersion(name string, newerCount int, isOnlyVersion bool) lifecycle.ObjectVersion {
	version := lifecycle.ObjectVersion{
		Name: name, Size: d.Size, Tags: d.Attributes.Tags, IsDeleteMarker: d.IsDeleteMarker,
		ModifiedAt: convertTimestamp(d.Timestamp), IsOnlyVersion: isOnlyVersion, ClusterTimeAge: time.Duration(d.ClusterTimeAge) * time.Second,
	}
	if newerCount > 0 {
		version.NoncurrentSince, version.NewerNoncurrentCount = convertTimestamp(d.NoncurrentSince), newerCount-1
	}
	return version
}

func (d *descriptor) formatID() VersionID {
	if d.IsNull {
		return NullVersion
	}
	return formatVersionID(d.Timestamp, d.Nonce)
}

func (d *descriptor) formatETag() string {
	if d.IsDeleteMarker {
		return ""
	}
	etag := hex.AppendEncode(make([]byte, 0, 48), d.MD5[:])
	if d.PartCount > 0 {
		etag = strconv.AppendInt(append(etag, '-'), int64(d.PartCount), 10)
	}
	return string(etag)
}

func (d *descriptor) makeInfo() Info {
	return Info{
		VersionID: d.formatID(), IsLatest: d.NoncurrentSince == 0, IsDeleteMarker: d.IsDeleteMarker,
		Size: d.Size, ETag: d.formatETag(), LastModified: convertTimestamp(d.Timestamp),
		Checksum: d.Checksum, PartCount: d.PartCount, Attributes: omitUploadHeaders(d.Attributes),
	}
}

func (u *openUpload) makeInfo() UploadInfo {
	return UploadInfo{FormatUploadID(u.ID), convertTimestamp(u.Timestamp), u.ChecksumAlgorithm, u.ChecksumType}
}

func (p *part) makeInfo() PartInfo {
	return PartInfo{p.Number, int64(p.Blob.Size), hex.EncodeToString(p.MD5[:]), convertTimestamp(p.Timestamp), p.Checksum}
}

// FormatUploadID returns the text that clients see.
func FormatUploadID(id catalog.UploadID) string { return hex.EncodeToString(id[:]) }

func parseUploadID(text string) (catalog.UploadID, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(catalog.UploadID{}) {
		return catalog.UploadID{}, newError(CodeNoSuchUpload, "upload_id=%.64q does not exist", text)
	}
	return catalog.UploadID(raw), nil
}

// maxSmallBlobSize is the limit of a blob that is always read whole, and may be cached.
const maxSmallBlobSize = 256 << 10
