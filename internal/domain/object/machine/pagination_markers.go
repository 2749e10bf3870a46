package machine

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// uploadTimeDigitCount is the length of the Unix microseconds, in hexadecimal, with which an upload's marker starts.
const uploadTimeDigitCount = 14

// FormatMarker is VersionList.FormatMarker for the only version of a key. No version is older, so milliseconds suffice.
func (v *CurrentVersion) FormatMarker() VersionID {
	if v.VersionID == NullVersion {
		return FormatVersionID(v.LastModified.UnixMicro(), 0)
	}
	if _, err := ParseVersionID(v.VersionID); err != nil {
		// The timestamp of an imported version may differ from its date.
		return FormatVersionID(1, 0)
	}
	return v.VersionID
}

// FindUpperBound returns the timestamp above all versions that follow marker.
func (v *Value) FindUpperBound(marker Selector) (int64, error) {
	if marker.Timestamp != 0 {
		return marker.Timestamp, nil
	}
	if !marker.IsNull || len(v.Versions) == 0 {
		return math.MaxInt64, nil
	}
	index := FindVersionIndex(v.Versions, marker)
	if index < 0 {
		return 0, NewError(CodeInvalidArgument, "version-id-marker=null names no version of the key; send the NextVersionIdMarker of a listing")
	}
	return v.Versions[index].Timestamp, nil
}

// FormatUploadTime returns a text below the markers of all uploads that are initiated from moment on.
func FormatUploadTime(moment time.Time) string {
	return fmt.Sprintf("%0*x", uploadTimeDigitCount, max(moment.UnixMicro(), 0))
}

// FormatMarker returns a unique text whose byte order is the order of the uploads of a key, oldest first. It is the UploadID,
// unless that lacks the millisecond of InitiatedAt: earlier releases issued random IDs, and a coordinator corrects a gateway's clock.
func (u *UploadInfo) FormatMarker() string {
	timestamp, err := strconv.ParseInt(u.UploadID[:min(len(u.UploadID), uploadTimeDigitCount)], 16, 64)
	if err == nil && ConvertTimestamp(timestamp).Equal(u.InitiatedAt) {
		return u.UploadID
	}
	return FormatUploadTime(u.InitiatedAt) + u.UploadID
}
