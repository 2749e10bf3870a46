package machine

import "time"

//go:generate go tool msgp -file source_version.go -io=false -tests=false
//msgp:vartuple SourceVersion
//msgp:replace VersionID with:string

// MaxVersionIDLength is S3's limit in bytes. It also bounds an imported ETag.
const MaxVersionIDLength = 1024

// SourceVersion is a version or delete marker as another store lists it.
type SourceVersion struct {
	// ID is NullVersion in a bucket without versioning.
	ID             VersionID
	IsDeleteMarker bool
	// ModifiedAt is in Unix milliseconds.
	ModifiedAt int64
	Size       int64
	// ETag has no quotes, and is empty for a delete marker.
	ETag string
	// IsExpiry is set for a delete marker that a lifecycle rule has added at the other site of a catalog.Link.
	IsExpiry bool
}

// MakeDescriptor returns the identity of v, without contents. An ID in the format of FormatVersionID becomes the Timestamp and the Nonce.
func (v SourceVersion) MakeDescriptor() Descriptor {
	source := &Source{ETag: v.ETag, ModifiedAt: v.ModifiedAt}
	version := Descriptor{
		Timestamp: v.ModifiedAt * 1000, IsNull: v.ID == NullVersion, IsDeleteMarker: v.IsDeleteMarker, Attributes: Attributes{Source: source},
	}
	if s, err := ParseVersionID(v.ID); err != nil {
		source.ID = v.ID
	} else if !s.IsNull {
		version.Timestamp, version.Nonce = s.Timestamp, s.Nonce
		return version
	}
	// A later version of the same date may get the Timestamp of a deleted one, and must not match its Selector.
	version.Nonce = uint32(version.ComputeSourceDigest())
	return version
}

// Validate refuses an identity that a Descriptor cannot reproduce, or that no header can carry.
func (v SourceVersion) Validate() error {
	version := v.MakeDescriptor()
	switch {
	case !isToken(string(v.ID)) || !v.IsDeleteMarker && !isToken(v.ETag):
		return NewError(CodeInvalidArgument, "version_id=%.64q or etag=%.64q is empty, too long or not printable", v.ID, v.ETag)
	case v.ModifiedAt <= 0 || v.Size < 0:
		return NewError(CodeInvalidArgument, "last_modified=%d or size=%d is invalid", v.ModifiedAt, v.Size)
	case version.FormatID() != v.ID || ConvertTimestamp(version.Timestamp).Sub(time.UnixMilli(v.ModifiedAt)).Abs() > time.Second:
		return NewError(CodeInvalidArgument, "version_id=%q has the format of this store, but does not match its date", v.ID)
	}
	return nil
}

func isToken(text string) bool {
	for index := range len(text) {
		if text[index] <= ' ' || text[index] > '~' || text[index] == '"' {
			return false
		}
	}
	return text != "" && len(text) <= MaxVersionIDLength
}
