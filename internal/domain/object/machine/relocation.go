package machine

import "slices"

// These are the numbers of microseconds that a client's write leaves free below it, for the versions that arrive later.
const (
	importGap = 100_000
	// acknowledgedGap is shorter than a replication takes, so that it lets no timestamps outrun the clock.
	acknowledgedGap = 1000
)

// GetSourceTimestamp returns the Timestamp that d has by its ID or its date. It differs from d.Timestamp only after an import.
func (d *Descriptor) GetSourceTimestamp() int64 {
	source := d.Attributes.Source
	if source == nil || source.ID == "" && !d.IsNull {
		return d.Timestamp
	}
	if s, err := ParseVersionID(source.ID); err == nil && s.Timestamp != 0 {
		return s.Timestamp
	}
	return source.ModifiedAt * 1000
}

// CountRelocations returns 0 if every ID of this store's format is the Selector of its version.
func (v *Value) CountRelocations() uint64 {
	if v.ImportMark == nil {
		return 0
	}
	return v.ImportMark.RelocationCount
}

// noteImportedVersion applies to the version that the Put of an import adds.
func (u *update) noteImportedVersion(version *Descriptor) {
	mark, condition, id := u.value.ImportMark, u.command.Put.Import, version.Attributes.Source.ID
	if _, err := ParseVersionID(id); id != "" && (err == nil || condition.UndoesExpiry) {
		mark.RelocationCount++
	}
	digest := version.ComputeSourceDigest()
	// The entry of a mirrored expiry stays, so that a repeated message does not apply it again.
	mark.Removed = slices.DeleteFunc(mark.Removed, func(removed removedSource) bool {
		return removed.Digest == digest && removed.Cause != removedByOtherSiteExpiry
	})
	if condition.TrashedTimestamp != 0 {
		// A restore must not return the earlier copy after a client has deleted this one.
		u.value.AddDeletedTimestamp(condition.TrashedTimestamp)
	}
}

// checkResolution asks the issuer to resolve Command.RequestedID again if an import may have given it another Selector.
func (u *update) checkResolution() error {
	if u.command.RequestedID != "" && u.command.RelocationCount != u.value.CountRelocations() {
		return &Error{Code: CodeNeedsPage}
	}
	return nil
}

// reserveImportGap precedes the timestamp of a new version. Above a date from a clock that is ahead, it would otherwise be the next
// microsecond, and no version that arrives could lie between the two.
func (u *update) reserveImportGap() {
	switch current, link := u.value.FindCurrent(), u.configuration.Link; {
	case current == nil || !u.bucket.Import.IsOpen():
	case current.Attributes.Source != nil || current.IsExpiryMarker():
		u.value.LastTimestamp = max(u.value.LastTimestamp, current.Timestamp+importGap)
	case link != nil && u.value.IsAcknowledged(Acknowledgment{LinkedAt: link.CreatedAt, Timestamp: current.Timestamp}):
		u.value.LastTimestamp = max(u.value.LastTimestamp, current.Timestamp+acknowledgedGap)
	}
}
