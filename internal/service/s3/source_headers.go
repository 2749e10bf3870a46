package s3

import (
	"encoding/json"
	"strconv"

	"ringstore/internal/domain/object"
)

// These headers of GET and HEAD state what an import or a replica needs, and S3 cannot express. Times are in Unix milliseconds.
const (
	// LockTimeHeader is object.GetOutput.LockTime.
	LockTimeHeader = "x-ringstore-lock-time"
	// GovernanceUntilHeader is the date of a GOVERNANCE retention that follows the COMPLIANCE retention of the response.
	GovernanceUntilHeader = "x-ringstore-governance-until"
	// DeletedAtHeader is object.Error.DeletedAt.
	DeletedAtHeader = "x-ringstore-deleted-at"
	// ExpiredAtHeader replaces it with object.Error.IsExpired.
	ExpiredAtHeader = "x-ringstore-expired-at"
	// ConfirmedTagsHeader is "true" if object.GetOutput.HasConfirmedTags is.
	ConfirmedTagsHeader = "x-ringstore-confirmed-tags"
	// ConfirmedLockHeader is "true" if object.GetOutput.HasConfirmedLock is, and the version's legal hold is OFF.
	ConfirmedLockHeader = "x-ringstore-confirmed-lock"
	// AgeOffsetHeader is object.Info.AgeOffset, unless that is 0.
	AgeOffsetHeader = "x-ringstore-age-offset"
	// OpaqueETagHeader is "true" if the ETag is that of another store, and may be no MD5.
	OpaqueETagHeader = "x-ringstore-opaque-etag"
)

// setRetentionDetails requires the permission to read the retention.
func (h readHandler) setRetentionDetails(output *object.GetOutput) {
	h.response.setHeader(LockTimeHeader, strconv.FormatInt(output.LockTime.UnixMilli(), 10))
	if until := output.Lock.GovernanceUntil; until != 0 {
		h.response.setHeader(GovernanceUntilHeader, strconv.FormatInt(until, 10))
	}
}

func (h readHandler) setOpaqueETagHeader(version *object.Attributes) {
	if version.Source != nil && version.Source.ETag != "" {
		h.response.setHeader(OpaqueETagHeader, "true")
	}
}

func (h readHandler) setConfirmedTagsHeader(output *object.GetOutput) {
	if output.HasConfirmedTags {
		h.response.setHeader(ConfirmedTagsHeader, "true")
	}
}

// setConfirmedLockHeader requires the permission to read the legal hold.
func (h readHandler) setConfirmedLockHeader(output *object.GetOutput) {
	if output.HasConfirmedLock && output.Lock.LegalHold == object.LegalHoldOff {
		h.response.setHeader(ConfirmedLockHeader, "true")
	}
}

func (h readHandler) setAgeOffsetHeader(output *object.GetOutput) {
	if output.AgeOffset != 0 {
		h.response.setHeader(AgeOffsetHeader, strconv.FormatUint(uint64(output.AgeOffset), 10))
	}
}

// ClockHeader, in a HeadBucket request, asks for a response header of that name with the JSON of an object.ClockReading.
const ClockHeader = "x-ringstore-clock"

func (h bucketHandler) setClockHeader() {
	if h.request.header(ClockHeader) != "" {
		// Integers cannot fail to encode.
		encoded, _ := json.Marshal(h.objects.ReadClock())
		h.response.setHeader(ClockHeader, string(encoded))
	}
}
