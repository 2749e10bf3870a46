package object

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
)

// uploadTimeDigitCount is the length of the Unix microseconds, in hexadecimal, with which an upload's marker starts.
const uploadTimeDigitCount = 14

// FormatMarker returns the marker of ListVersions that follows Versions[index], also once that version is deleted.
func (l *VersionList) FormatMarker(index int) VersionID {
	if l.Versions[index].VersionID == NullVersion {
		return l.nullMarker
	}
	return l.Versions[index].VersionID
}

// FormatMarker is VersionList.FormatMarker for the only version of a key. No version is older, so milliseconds suffice.
func (v *CurrentVersion) FormatMarker() VersionID {
	if v.VersionID == NullVersion {
		return formatVersionID(v.LastModified.UnixMicro(), 0)
	}
	return v.VersionID
}

// findUpperBound returns the timestamp above all versions that follow marker.
func (v *objectValue) findUpperBound(marker selector) (int64, error) {
	if marker.Timestamp != 0 {
		return marker.Timestamp, nil
	}
	if !marker.IsNull || len(v.Versions) == 0 {
		return math.MaxInt64, nil
	}
	index := findVersionIndex(v.Versions, marker)
	if index < 0 {
		return 0, newError(CodeInvalidArgument, "version-id-marker=null names no version of the key; send the NextVersionIdMarker of a listing")
	}
	return v.Versions[index].Timestamp, nil
}

// makeUploadID returns 7 bytes of Unix microseconds and 9 random bytes.
func makeUploadID(runtime sched.Runtime) (id catalog.UploadID) {
	binary.BigEndian.PutUint64(id[:], uint64(runtime.Now().UnixMicro())<<8|runtime.Uint64()&0xff)
	binary.BigEndian.PutUint64(id[8:], runtime.Uint64())
	return id
}

// FormatUploadTime returns a text below the markers of all uploads that are initiated from moment on.
func FormatUploadTime(moment time.Time) string {
	return fmt.Sprintf("%0*x", uploadTimeDigitCount, max(moment.UnixMicro(), 0))
}

// FormatMarker returns a unique text whose byte order is the order of the uploads of a key, oldest first. It is the UploadID,
// unless that lacks the millisecond of InitiatedAt: earlier releases issued random IDs, and a coordinator corrects a gateway's clock.
func (u *UploadInfo) FormatMarker() string {
	timestamp, err := strconv.ParseInt(u.UploadID[:min(len(u.UploadID), uploadTimeDigitCount)], 16, 64)
	if err == nil && convertTimestamp(timestamp).Equal(u.InitiatedAt) {
		return u.UploadID
	}
	return FormatUploadTime(u.InitiatedAt) + u.UploadID
}
