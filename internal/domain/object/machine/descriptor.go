package machine

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
)

const versionIDSize = 12

func ConvertTimestamp(timestamp int64) time.Time { return time.UnixMilli(timestamp / 1000) }

func FormatVersionID(timestamp int64, nonce uint32) VersionID {
	var raw [versionIDSize]byte
	binary.BigEndian.PutUint64(raw[:], uint64(timestamp))
	binary.BigEndian.PutUint32(raw[8:], nonce)
	return VersionID(hex.EncodeToString(raw[:]))
}

func ParseVersionID(id VersionID) (Selector, error) {
	if id == "" || id == NullVersion {
		return Selector{IsNull: id == NullVersion}, nil
	}
	raw, err := hex.DecodeString(string(id))
	if err != nil || len(raw) != versionIDSize || int64(binary.BigEndian.Uint64(raw)) <= 0 {
		return Selector{}, NewError(CodeInvalidArgument, "version_id=%.64q is malformed", id)
	}
	return Selector{Timestamp: int64(binary.BigEndian.Uint64(raw)), Nonce: binary.BigEndian.Uint32(raw[8:])}, nil
}

// MakeSelector returns the selector that matches only d.
func (d *Descriptor) MakeSelector() Selector { return Selector{Timestamp: d.Timestamp, Nonce: d.Nonce} }

// IsSmall reports whether the bytes are one blob that a probe may return and the cache may hold.
func (d *Descriptor) IsSmall() bool {
	return d.PartCount == 0 && 0 < d.Size && d.Size <= MaxSmallBlobSize && !d.Blob.IsAnchored
}

// CheckReadable returns S3's error if version, which s selected, is nil or a delete marker.
func CheckReadable(version *Descriptor, s Selector) error {
	isCurrent := s == Selector{}
	switch {
	case version == nil && isCurrent:
		return &Error{Code: CodeNoSuchKey, Message: "the key does not exist"}
	case version == nil:
		return &Error{Code: CodeNoSuchVersion, Message: "the version does not exist"}
	case version.IsDeleteMarker && isCurrent:
		return &Error{Code: CodeNoSuchKey, Message: "the current version is a delete marker", DeleteMarker: version.FormatID()}
	case version.IsDeleteMarker:
		return &Error{
			Code: CodeMethodNotAllowed, Message: "the version is a delete marker",
			DeleteMarker: version.FormatID(), DeleteMarkerCreatedAt: version.ModifiedAt().Unix(),
		}
	}
	return nil
}

// FormatVisibleID returns "" in a bucket that has never had versioning.
func (c *Configuration) FormatVisibleID(version *Descriptor) VersionID {
	if c.Versioning == Unversioned && version.IsNull {
		return ""
	}
	return version.FormatID()
}

// MakeLifecycleVersion takes the number of newer versions, the current one included.
func (d *Descriptor) MakeLifecycleVersion(name string, newerCount int, isOnlyVersion bool) lifecycle.ObjectVersion {
	offset := time.Duration(d.AgeOffset) * time.Second
	version := lifecycle.ObjectVersion{
		Name: name, Size: d.Size, Tags: d.Attributes.Tags, IsDeleteMarker: d.IsDeleteMarker,
		ModifiedAt: d.ModifiedAt().Add(offset), IsOnlyVersion: isOnlyVersion, ClusterTimeAge: time.Duration(d.ClusterTimeAge) * time.Second,
	}
	if newerCount > 0 {
		version.NoncurrentSince, version.NewerNoncurrentCount = ConvertTimestamp(d.NoncurrentSince).Add(offset), newerCount-1
	}
	return version
}

// ModifiedAt returns the LastModified that clients see.
func (d *Descriptor) ModifiedAt() time.Time {
	if source := d.Attributes.Source; source != nil {
		return time.UnixMilli(source.ModifiedAt)
	}
	return ConvertTimestamp(cmp.Or(d.ReservedTimestamp, d.Timestamp))
}

func (d *Descriptor) FormatID() VersionID {
	if d.IsNull {
		return NullVersion
	}
	if source := d.Attributes.Source; source != nil && source.ID != "" {
		return source.ID
	}
	return FormatVersionID(cmp.Or(d.ReservedTimestamp, d.Timestamp), d.Nonce)
}

func (d *Descriptor) FormatETag() string {
	if d.IsDeleteMarker {
		return ""
	}
	if source := d.Attributes.Source; source != nil && source.ETag != "" {
		return source.ETag
	}
	etag := hex.AppendEncode(make([]byte, 0, 48), d.MD5[:])
	if d.PartCount > 0 {
		etag = strconv.AppendInt(append(etag, '-'), int64(d.PartCount), 10)
	}
	return string(etag)
}

func (d *Descriptor) MakeInfo() Info {
	return Info{
		VersionID: d.FormatID(), IsLatest: d.NoncurrentSince == 0, IsDeleteMarker: d.IsDeleteMarker, IsExpiry: d.IsExpiryMarker(),
		Size: d.Size, ETag: d.FormatETag(), LastModified: d.ModifiedAt(),
		Checksum: d.Checksum, PartCount: d.PartCount, Attributes: omitUploadHeaders(d.Attributes), AgeOffset: d.AgeOffset,
	}
}

func (u *OpenUpload) MakeInfo() UploadInfo {
	info := UploadInfo{
		UploadID: FormatUploadID(u.ID), InitiatedAt: ConvertTimestamp(u.Timestamp), ChecksumAlgorithm: u.ChecksumAlgorithm,
		ChecksumType: u.ChecksumType, StorageClass: u.Attributes.StorageClass,
	}
	for _, header := range u.Attributes.Headers {
		if header.Name == InitiatorHeader {
			info.Initiator = header.Value
		}
	}
	return info
}

func (p *Part) MakeInfo() PartInfo {
	return PartInfo{
		Number: p.Number, Size: p.Blob.ContentSize(), ETag: hex.EncodeToString(p.MD5[:]), LastModified: ConvertTimestamp(p.Timestamp),
		Checksum: p.Checksum,
	}
}

// FormatUploadID returns the text that clients see.
func FormatUploadID(id catalog.UploadID) string { return hex.EncodeToString(id[:]) }

func ParseUploadID(text string) (catalog.UploadID, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(catalog.UploadID{}) {
		return catalog.UploadID{}, NewError(CodeNoSuchUpload, "upload_id=%.64q does not exist", text)
	}
	return catalog.UploadID(raw), nil
}

// MaxSmallBlobSize is the limit of a blob that is always read whole, and may be cached.
const MaxSmallBlobSize = 256 << 10

// UploadHeaderPrefix begins the names in Attributes.Headers that only the requests for an upload read.
// No HTTP header has a colon in its name.
const UploadHeaderPrefix = "upload:"

// InitiatorHeader holds the ID of the tenant that has created an upload, unless that owns the bucket.
const InitiatorHeader = UploadHeaderPrefix + "initiator"

// omitUploadHeaders returns the attributes that readers and copies of a version get.
func omitUploadHeaders(attributes Attributes) Attributes {
	isUploadHeader := func(header Header) bool { return strings.HasPrefix(header.Name, UploadHeaderPrefix) }
	if slices.ContainsFunc(attributes.Headers, isUploadHeader) {
		attributes.Headers = slices.DeleteFunc(slices.Clone(attributes.Headers), isUploadHeader)
	}
	return attributes
}

// FindDigest returns nil if the part has no checksum of algorithm.
func (p *Part) FindDigest(algorithm checksum.Algorithm) []byte {
	for _, value := range p.CRCs {
		if value.Algorithm == algorithm {
			return value.Digest
		}
	}
	if p.Checksum.Algorithm == algorithm {
		return p.Checksum.Digest
	}
	return nil
}
