package machine

import (
	"math"
	"time"
)

// MergeMode states how an Edit combines the tags and the lock of a version with those at its source. No merge is refused, and
// none shortens a retention or sets a mode and a date that no client has requested together.
type MergeMode uint8

// The merge modes. The zero value is no merge.
const (
	// MergeAtReplica takes the tags and the legal hold of the source.
	MergeAtReplica MergeMode = iota + 1
	// MergeAtImport takes each of those unless a client has changed it here. A legal hold that is ON is always taken.
	MergeAtImport
	// MergeAtPrimary keeps the tags, and releases no legal hold.
	MergeAtPrimary
	// MergeUneditedAtPrimary also takes the tags, for a version of which the other site has confirmed every edit of them.
	MergeUneditedAtPrimary
)

// EditedFields is a set of attributes of a version. The values are part of the disk format.
type EditedFields uint8

// The elements of EditedFields.
const (
	EditedTags EditedFields = 1 << iota
	EditedLock
)

// HasEdited reports whether a client has written or changed field here. It accepts a nil s.
func (s *Source) HasEdited(field EditedFields) bool {
	return s == nil || s.IsEdited && (s.EditedFields == 0 || s.EditedFields&field != 0)
}

// recordClientEdit returns a copy of s, because a cached page shares it.
func (s *Source) recordClientEdit(fields EditedFields) *Source {
	edited := *s
	if fields == 0 || s.IsEdited && s.EditedFields == 0 {
		edited.EditedFields = 0
	} else {
		edited.EditedFields |= fields
	}
	edited.IsEdited = true
	return &edited
}

// mergeInto applies e, which has a MergeMode.
func (e *EditCommand) mergeInto(attributes *Attributes) {
	isReplica, source := e.Merge == MergeAtReplica, e.Attributes.Lock
	if isReplica || e.Merge == MergeUneditedAtPrimary || e.Merge == MergeAtImport && !attributes.Source.HasEdited(EditedTags) {
		attributes.Tags = e.Attributes.Tags
	}
	lock := &attributes.Lock
	mayRelease := isReplica || e.Merge == MergeAtImport && !attributes.Source.HasEdited(EditedLock)
	if source.LegalHold == LegalHoldOn || source.LegalHold == LegalHoldOff && (mayRelease || lock.LegalHold == LegalHoldUnset) {
		lock.LegalHold = source.LegalHold
	}
	compliance, governance := lock.splitDates()
	sourceCompliance, sourceGovernance := source.splitDates()
	lock.setDates(max(compliance, sourceCompliance), max(governance, sourceGovernance))
	lock.ClockOffset = max(lock.ClockOffset, source.ClockOffset)
}

// splitDates returns the retain-until date of each mode, or 0.
func (l Lock) splitDates() (compliance, governance int64) {
	if l.Retention.Mode == Compliance {
		return l.Retention.RetainUntil, l.GovernanceUntil
	}
	return 0, l.Retention.RetainUntil
}

// setDates is the inverse of splitDates. It omits a governance date that the other one covers.
func (l *Lock) setDates(compliance, governance int64) {
	l.Retention, l.GovernanceUntil = Retention{}, 0
	if compliance != 0 {
		l.Retention = Retention{Compliance, compliance}
	} else if governance != 0 {
		l.Retention = Retention{Governance, governance}
	}
	if compliance != 0 && governance > compliance {
		l.GovernanceUntil = governance
	}
}

// setRetention applies a client's request. Only a bypass removes a governance date that outlasts a compliance retention.
func (l *Lock) setRetention(next Retention, bypassGovernance bool) {
	if next.Mode != Compliance || bypassGovernance || next.RetainUntil >= l.GovernanceUntil {
		l.GovernanceUntil = 0
	}
	l.Retention = next
}

// Resolve returns l as clients see it at now, a result of Clock.GetLockTime.
func (l Lock) Resolve(now time.Time) Lock {
	if l.GovernanceUntil != 0 && !l.Retention.isActive(now) {
		l.setDates(0, l.GovernanceUntil)
	}
	l.ClockOffset = 0
	return l
}

// HasSameProtection ignores the retentions that have ended at now, and the difference between a released hold and none.
func (l Lock) HasSameProtection(other Lock, now time.Time) bool {
	normalize := func(lock Lock) Lock {
		lock = lock.Resolve(now)
		if !lock.Retention.isActive(now) {
			lock.Retention = Retention{}
		}
		lock.LegalHold = max(lock.LegalHold, LegalHoldOff)
		return lock
	}
	return normalize(l) == normalize(other)
}

// MeasureClockOffset returns the Lock.ClockOffset with which lock has as much time left for version here as at its source, where
// its date was checked against sourceTime. projectedTime is catalog.Source.ProjectedClusterTime.
func (c Clock) MeasureClockOffset(version *Descriptor, lock Lock, sourceTime, projectedTime time.Time) uint32 {
	if sourceTime.IsZero() || !lock.Resolve(sourceTime).Retention.isActive(sourceTime) {
		return 0
	}
	offset := projectedTime.Add(-c.Map.TimeGaps.SumSince(version.findLockStart())).Sub(sourceTime)
	return uint32(min(max(offset/time.Second, 0), math.MaxUint32))
}
