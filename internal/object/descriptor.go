package object

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"

	"ringstore/internal/catalog"
)

const versionIDSize = 12

func convertTimestamp(timestamp int64) time.Time { return time.UnixMilli(timestamp / 1000) }

func formatVersionID(timestamp int64, nonce uint32) VersionID {
	var raw [versionIDSize]byte
	binary.BigEndian.PutUint64(raw[:], uint64(timestamp))
	binary.BigEndian.PutUint32(raw[8:], nonce)
	return VersionID(hex.EncodeToString(raw[:]))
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
	etag := hex.EncodeToString(d.MD5[:])
	if d.PartCount > 0 {
		etag += "-" + strconv.Itoa(d.PartCount)
	}
	return etag
}

func (d *descriptor) makeInfo() Info {
	return Info{
		VersionID: d.formatID(), IsLatest: d.NoncurrentSince == 0, IsDeleteMarker: d.IsDeleteMarker,
		Size: d.Size, ETag: d.formatETag(), LastModified: convertTimestamp(d.Timestamp),
		Checksum: d.Checksum, PartCount: d.PartCount, Attributes: d.Attributes,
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
