package object

import (
	"cmp"
	"slices"

	"ringstore/internal/domain/object/machine"
)

// clockOffsetTolerance is the growth of a machine.Lock.ClockOffset, in seconds, that needs no update by itself.
const clockOffsetTolerance = 60

// HasEqualTags ignores the order, which only a client's PUT keeps.
func HasEqualTags(a, b []Tag) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(tag Tag) bool { return !slices.Contains(b, tag) })
}

// convertLock returns the lock of contents for version, so that the clock of neither cluster can end it early.
func (k *KeyImport) convertLock(version *machine.Descriptor, contents *SourceContents) Lock {
	lock, projectedTime := contents.Attributes.Lock, k.request.maps.ProjectedClusterTime()
	lock.ClockOffset = k.request.readClock().MeasureClockOffset(version, lock, contents.LockTime, projectedTime)
	return lock
}

// makeMerge returns the edit that merges source into stored, its result, and the conflict of tags that it leaves.
func (k *KeyImport) makeMerge(stored *machine.Descriptor, source *SourceContents) (edit *machine.EditCommand, merged Attributes, conflict error) {
	lock := k.convertLock(stored, source)
	edit = &machine.EditCommand{
		Selector: stored.MakeSelector(), Attributes: Attributes{Tags: source.Attributes.Tags, Lock: lock}, Import: new(k.condition),
		Merge: machine.MergeAtImport,
	}
	if link := k.request.configuration.Link; link != nil && link.IsPrimary {
		edit.Merge, conflict = k.selectPrimaryMerge(stored, source)
	} else if link != nil {
		edit.Merge = machine.MergeAtReplica
		if source.HasConfirmedLock && lock.LegalHold == LegalHoldOff && stored.Attributes.Lock.LegalHold == LegalHoldOn {
			// No client has released the hold since it arrived, so the primary has lost it, as in a rebuild.
			edit.Attributes.Lock.LegalHold = LegalHoldUnset
		}
	}
	merged = stored.Attributes
	edit.ApplyTo(&merged)
	return edit, merged, conflict
}

// AttributeComparison relates the tags and the lock of a version to those at its source.
type AttributeComparison struct {
	// LacksChange means that UpdateVersion would change what clients see, and NeedsUpdate that it would change anything.
	LacksChange, NeedsUpdate bool
	// TagConflict is the CodeImportConflict with which UpdateVersion would end, or nil.
	TagConflict error
	// KeepsLock means that the lock is stronger after UpdateVersion, although it should follow the source.
	KeepsLock bool
}

// CompareAttributes takes a version that the key holds.
func (k *KeyImport) CompareAttributes(version SourceVersion, source *SourceContents) (c AttributeComparison) {
	stored := k.findDescriptor(version)
	edit, merged, conflict := k.makeMerge(stored, source)
	before, now := stored.Attributes.Lock, k.request.readClock().GetLockTime(stored)
	if source.LockTime.After(now) {
		now = source.LockTime
	}
	c.LacksChange = !HasEqualTags(merged.Tags, stored.Attributes.Tags) || merged.Lock.Resolve(now) != before.Resolve(now)
	c.NeedsUpdate = c.LacksChange || int64(merged.Lock.ClockOffset) > int64(before.ClockOffset)+clockOffsetTolerance
	c.TagConflict = conflict
	followsLock := edit.Merge == machine.MergeAtReplica || edit.Merge == machine.MergeAtImport && !merged.Source.HasEdited(machine.EditedLock)
	c.KeepsLock = followsLock && !merged.Lock.HasSameProtection(source.Attributes.Lock, now)
	return c
}

// UpdateVersion merges the tags and the lock of source into version, which the key holds. machine.MergeMode has the rules.
// It returns a conflict of the tags after it has merged the lock.
func (k *KeyImport) UpdateVersion(version SourceVersion, source *SourceContents) error {
	edit, _, conflict := k.makeMerge(k.findDescriptor(version), source)
	err := edit.Attributes.Validate()
	if err == nil {
		_, err = k.request.commitWithPaging(&mutation{key: k.request.key, command: machine.Command{Edit: edit}})
	}
	if err == nil {
		k.condition.Sequence++
	}
	return cmp.Or(err, conflict)
}
