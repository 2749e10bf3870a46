package object

import (
	"cmp"
	"math"
	"slices"

	"ringstore/internal/domain/object/machine"
)

const (
	// maxRelocationStep is the distance between versions that cannot have the positions of their dates, in microseconds.
	maxRelocationStep = 16
	// relocationRange is the distance from its successor at which the first of those lies.
	relocationRange = 60_000_000
	// minWriteDistance keeps room below a client's write for the versions that the source has added since.
	minWriteDistance = 50_000
)

// PlanVersion positions history[index], which the key lacks. history is in the source's order, oldest first. The version lies between
// its neighbors in history, and below every write of a client here that history does not list before it. Dates decide neither.
// The error anticipates a refusal of PutVersion, so that no bytes are transferred in vain.
func (k *KeyImport) PlanVersion(history []SourceVersion, index int) (PendingVersion, error) {
	return k.PlanVersionWithMetadata(history, index, nil)
}

// PlanVersionWithMetadata replaces PlanVersion if NeedsSourceTags. source is the metadata of history[index] at the other site.
func (k *KeyImport) PlanVersionWithMetadata(history []SourceVersion, index int, source *SourceContents) (PendingVersion, error) {
	pending := PendingVersion{descriptor: history[index].MakeDescriptor(), listed: history[index]}
	version, h := &pending.descriptor, &k.request
	version.Attributes.Source.IsReplica = h.configuration.Link != nil
	if err := pending.listed.Validate(); err != nil {
		return pending, err
	}
	pending.condition = machine.ImportCondition{UnreadFrom: k.value.LastTimestamp + 1, IsExpiry: pending.listed.IsExpiry}
	if pending.listed.IsExpiry && h.configuration.Link != nil && h.configuration.Link.IsPrimary {
		return pending, k.checkDeclinedMarker(version)
	}
	digest := k.value.FindMarkDigest(version)
	gap, err := k.findGap(history, index, version, k.value.HasRemovedDigest(digest))
	if err != nil {
		return pending, err
	}
	if gap.trashed != nil {
		pending.condition.TrashedTimestamp = gap.trashed.Timestamp
	}
	pending.condition.FollowsUnlisted = index > 0 && gap.presentLower != gap.listedLower
	hasExpired, isPrimary := k.value.HasOnlyLocalExpiry(digest), h.configuration.Link != nil && h.configuration.Link.IsPrimary
	pending.condition.UndoesExpiry = hasExpired && h.bucket.Import.IsReplica() || k.IsRestoredAtPrimary(pending.listed)
	if isPrimary && gap.trashed == nil && !version.IsDeleteMarker && k.value.HasOnlyMirroredExpiry(digest) {
		// No restore here can return the version. Its transfer proves that the other site has restored it.
		pending.condition.UndoesExpiry = true
	}
	if hasExpired && isPrimary {
		if err := k.planExpiredVersion(&pending, history, index, gap, source); err != nil {
			return pending, err
		}
	}
	positionErr := k.assignPosition(version, gap, len(history)-index)
	err = k.value.CheckImport(version, pending.condition.UndoesExpiry)
	switch {
	case err != nil && !h.bucket.Import.IsReplica() && k.value.HasOnlyMirroredExpiry(digest):
		return pending, machine.NewError(CodeImportConflict, "the other site has restored the version from its trash: restore it here too")
	case err != nil && isPrimary && k.value.MayHaveExpiredBefore(digest, h.readClock().GetTrashCutoff(h.bucket.ID)) &&
		k.isCurrentAfterReturn(history, index, gap) && !k.isDueAsCurrent(pending.listed, nil, len(history) == 1):
		return pending, machine.NewError(CodeImportConflict,
			"an earlier release has deleted or expired the version here, and it is current at the other site: copy it if you need it")
	case err != nil:
		return pending, err
	case (isPrimary && !gap.hasUnreplicatedWrite || gap.presentUpper == math.MaxInt64) && k.hasExpiredUnreplicatedWrite(history[:index]):
		return pending, errExpiredUnreplicatedWrite
	}
	return pending, positionErr
}

// IsRestoredAtPrimary reports whether this replica has mirrored an expiry of version, and no delete. A read of version at the
// primary then proves a restore of the trash, and must lie between OpenImport and PutVersion.
func (k *KeyImport) IsRestoredAtPrimary(version SourceVersion) bool {
	return k.request.bucket.Import.IsReplica() && k.value.HasMirroredExpiry(k.value.FindMarkDigest(new(version.MakeDescriptor())))
}

// positionGap is the interval (lower, upper) between two adjacent versions of a key. Those in the trash count, because a restore
// returns them to their positions.
type positionGap struct {
	lower, upper int64
	// skippedCount counts the older versions of the source that are absent from it, and may still arrive.
	skippedCount int
	// hasUnreplicatedWrite means that a client's write that is present lies above it.
	hasUnreplicatedWrite bool
	// presentLower and presentUpper are the bounds without the trash.
	presentLower, presentUpper int64
	// listedLower is presentLower without the versions that the source lacks.
	listedLower int64
	// trashed is an earlier copy of the arriving version in the trash, or nil.
	trashed *machine.Descriptor
	// isOccupied means that a client has written a version with the ID of the arriving one.
	isOccupied bool
}

// findGap returns the gap for version, which is history[index]. hasExpired means that the key has held it before.
func (k *KeyImport) findGap(history []SourceVersion, index int, version *machine.Descriptor, hasExpired bool) (positionGap, error) {
	gap := positionGap{upper: math.MaxInt64}
	for other := index - 1; other >= 0 && gap.lower == 0; other-- {
		if older := k.findDescriptor(history[other]); older != nil {
			gap.lower = older.Timestamp
		} else {
			gap.skippedCount++
		}
	}
	// A first import has no newer version, and must not search the rest of a long history for each.
	for other := index + 1; other < len(history) && len(k.value.Versions) > 0 && gap.upper == math.MaxInt64; other++ {
		if newer := k.findDescriptor(history[other]); newer != nil {
			gap.upper = newer.Timestamp
		}
	}
	above, err := k.listPositionsAbove(&gap, version)
	gap.listedLower, gap.presentLower, gap.presentUpper = gap.lower, gap.lower, gap.upper
	for _, stored := range above {
		isLocal, isPresent := stored.Attributes.Source == nil, stored.TrashedBy == 0
		switch {
		case isLocal && !version.IsNull && stored.FormatID() == version.FormatID():
			gap.isOccupied = true
		case isLocal && !stored.IsExpiryMarker() && k.isUnreplicated(stored.Timestamp, stored.ComputeSourceDigest(), history[:index]):
			gap.upper, gap.hasUnreplicatedWrite = min(gap.upper, stored.Timestamp), isPresent
		case stored.IsNull && version.IsNull:
			continue
		case stored.Timestamp >= gap.upper:
		// The earlier copy shows the order, which dates from two clocks do not.
		case hasExpired && gap.trashed != nil && !isPresent && stored.Timestamp < gap.trashed.Timestamp:
			gap.lower = stored.Timestamp
		// One cluster has dated both: the source, or this site if the version returns.
		case (!isLocal || hasExpired && !stored.IsExpiryMarker()) && stored.GetSourceTimestamp() > version.Timestamp:
			gap.upper = stored.Timestamp
		default:
			// This includes the marker of an expiry here, which must stay directly above the version that was due.
			gap.lower = stored.Timestamp
		}
		if isPresent && stored.Timestamp >= gap.upper {
			gap.presentUpper = min(gap.presentUpper, stored.Timestamp)
		} else if isPresent {
			gap.presentLower = stored.Timestamp
		}
		if gap.hasUnreplicatedWrite {
			break
		}
	}
	return gap, err
}

// listPositionsAbove returns the present and the trashed versions above gap.lower, oldest first. It sets gap.trashed
// to an earlier copy of version, which it omits.
func (k *KeyImport) listPositionsAbove(gap *positionGap, version *machine.Descriptor) ([]*machine.Descriptor, error) {
	above := k.versions[k.searchVersions(gap.lower+1):]
	if !k.value.HasTrash() || len(above) == 0 && version.Timestamp > k.value.LastTimestamp && k.value.CountRelocations() == 0 {
		return above, nil
	}
	trash, err := k.request.readAllVersions(k.value.Trash, k.value.TrashPages)
	above, digest := slices.Clone(above), version.ComputeSourceDigest()
	slices.SortStableFunc(trash, func(a, b machine.Descriptor) int { return cmp.Compare(a.TrashedAt, b.TrashedAt) })
	for index := range trash {
		switch entry := &trash[index]; {
		case entry.WasAdded:
		case entry.ComputeSourceDigest() == digest:
			gap.trashed = entry
		case k.request.configuration.Link.IsTrashUnordered(entry.TrashedAt):
		case entry.Timestamp > gap.lower && k.imported[entry.ComputeSourceDigest()] == nil:
			above = append(above, entry)
		}
	}
	slices.SortStableFunc(above, func(a, b *machine.Descriptor) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return above, err
}

// isUnreplicated reports whether the source may have lacked a write that a client has made here, when it wrote the version after
// older. A replica follows the order of its primary, which has adopted its writes.
func (k *KeyImport) isUnreplicated(timestamp int64, digest uint64, older []SourceVersion) bool {
	if link := k.request.configuration.Link; link != nil {
		isAcknowledged := k.value.IsAcknowledged(machine.Acknowledgment{LinkedAt: link.CreatedAt, Timestamp: timestamp})
		// A site takes no writes before the backfill of its link, or an adoption, has given it the earlier ones.
		if !link.IsPrimary || isAcknowledged || timestamp < link.CreatedAt*1000 {
			return false
		}
	}
	return !slices.ContainsFunc(older, func(listed SourceVersion) bool { return new(listed.MakeDescriptor()).ComputeSourceDigest() == digest })
}

// errExpiredUnreplicatedWrite also applies below the marker of an expiry. The other site never gets the expired write, so its restore
// of the trash would remove that marker, and make the replaced version current.
var errExpiredUnreplicatedWrite = machine.NewError(CodeImportConflict,
	"the version could become current, although a write here has replaced it and expired: restore the trash here, or overwrite the key")

// hasExpiredUnreplicatedWrite reports whether isUnreplicated holds for a write that a lifecycle rule has removed.
func (k *KeyImport) hasExpiredUnreplicatedWrite(older []SourceVersion) bool {
	return slices.ContainsFunc(k.value.ListExpiredWrites(), func(write machine.ExpiredWrite) bool {
		return write.IsLocal && k.imported[write.Digest] == nil && k.isUnreplicated(write.Timestamp, write.Digest, older)
	})
}

// assignPosition gives version a Timestamp in gap. remainingCount counts it and the newer versions of the source.
func (k *KeyImport) assignPosition(version *machine.Descriptor, gap positionGap, remainingCount int) error {
	if gap.isOccupied {
		return machine.NewError(CodeImportConflict, "a client has written a version with the same ID here")
	}
	if gap.upper-gap.lower <= int64(remainingCount) {
		gap.lower, gap.upper = gap.presentLower, gap.presentUpper
	}
	source, now := version.Attributes.Source, k.request.maps.ReferenceTime()
	position := version.Timestamp
	if position > now.Add(machine.MaxSourceClockOffset).UnixMicro() {
		// The later writes of clients would otherwise get dates after that one.
		position = now.UnixMicro()
	}
	isTooHigh := position >= gap.upper || gap.hasUnreplicatedWrite && position >= gap.upper-minWriteDistance-int64(remainingCount)
	if position <= gap.lower || isTooHigh {
		if isTooHigh {
			gap.lower = max(gap.lower, gap.upper-relocationRange)
		}
		step := max(min((gap.upper-gap.lower)/int64(gap.skippedCount+remainingCount+1), maxRelocationStep), 1)
		position = max(min(gap.lower+step*int64(gap.skippedCount+1), gap.upper-int64(remainingCount)), gap.lower+1)
	}
	switch {
	case position >= gap.upper:
		return machine.NewError(CodeImportConflict, "no timestamp lies between those of the neighboring versions")
	case position == version.Timestamp:
		return nil
	case !version.IsNull:
		source.ID = version.FormatID()
	}
	version.Timestamp = position
	return nil
}
