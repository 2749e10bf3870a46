package machine

import (
	"cmp"
	"math"
	"slices"

	"ringstore/internal/cluster/catalog"
)

// UndeleteScope limits what a restore with undeletes returns. The zero value sets no limit in a bucket without a link.
type UndeleteScope struct {
	// Since is the lowest Descriptor.TrashedAt of an entry that returns although a client has deleted it.
	Since int64
	// CurrentID, unless it is empty, may become current although another write has replaced it.
	CurrentID VersionID
}

// RestorePlanner computes the versions that a key would have without its expiries and purges. It performs no I/O.
type RestorePlanner struct {
	Value *Value
	// Versions and trash are complete, and ordered newest first.
	Versions, Trash []Descriptor
	Undeletes       bool
	Scope           UndeleteScope
	// Link is that of the bucket, or nil.
	Link *catalog.Link
	// UnverifiedThrough is the result of objectValue.getUnverifiedThrough.
	UnverifiedThrough int64
	// FindDueRule returns the ID of a lifecycle rule that would expire version now.
	FindDueRule func(version *Descriptor, newerCount int, isOnlyVersion bool) (ruleID string, isDue bool)
}

// RestorePlan divides the trash into restored, superseded, due and unverified entries.
type RestorePlan struct {
	// Versions is the result, newest first.
	Versions                              []Descriptor
	Restored, Superseded, Due, Unverified []Descriptor
	// DueRuleID names a rule that applies to an element of due.
	DueRuleID string
	// undoneMarkers holds the timestamps of the delete markers of expiries that the plan removes.
	undoneMarkers map[int64]bool
	// HasUnverifiedMarker is RestoreOutput.HasUnverifiedMarker.
	HasUnverifiedMarker bool
}

// planTrash changes the current version only to the one that the key would have had. If that one cannot
// return, it restores only what lies below the current version, so that no older version takes its place.
func (p *RestorePlanner) planTrash() *RestorePlan {
	var currentTimestamp int64
	if len(p.Versions) > 0 {
		currentTimestamp = p.Versions[0].Timestamp
	}
	plan, _ := p.planBelow(math.MaxInt64)
	if len(plan.Versions) == 0 {
		return plan
	}
	next := &plan.Versions[0]
	// An expired version has no NoncurrentSince if the marker that hid it has never arrived.
	wasHidden := next.NoncurrentSince != 0 || !next.IsDeleteMarker && slices.ContainsFunc(plan.Restored, func(entry Descriptor) bool {
		return entry.Timestamp == next.Timestamp && entry.TrashedBy == ExpireVersion
	})
	isExposed := next.NoncurrentSince == 0 || plan.undoneMarkers[next.NoncurrentSince]
	hasMissedSuccessor := p.Value.hasMissedSuccessor(next, next.NoncurrentSince)
	mayBeCurrent := !wasHidden || isExposed && !hasMissedSuccessor
	if p.Undeletes {
		// With a second site, the write that has replaced next may be an intended DELETE that this site has never held.
		isLimited := p.Link != nil || p.Scope != UndeleteScope{}
		mayBeCurrent = !isLimited || mayBeCurrent && !hasMissedSuccessor || next.FormatID() == p.Scope.CurrentID
	}
	next.NoncurrentSince = 0
	ruleID, isDue := p.FindDueRule(next, 0, len(plan.Versions) == 1)
	if len(plan.Versions) > 1 && plan.Versions[1].Timestamp > currentTimestamp {
		// No rule is due for plan.versions[1], and it can return only below next. The rule expires next again later.
		isDue = false
	}
	if next.Timestamp == currentTimestamp || mayBeCurrent && !isDue {
		return plan
	}
	plan, excluded := p.planBelow(currentTimestamp)
	if isDue && mayBeCurrent {
		plan.Due, plan.DueRuleID = append(plan.Due, excluded...), ruleID
	} else {
		plan.Superseded = append(plan.Superseded, excluded...)
	}
	return plan
}

// planBelow considers the entries with a Timestamp below upperBound, and returns the others as excluded. It leaves
// the newest version as it finds it.
func (p *RestorePlanner) planBelow(upperBound int64) (plan *RestorePlan, excluded []Descriptor) {
	plan = &RestorePlan{undoneMarkers: map[int64]bool{}}
	var entries []Descriptor
	isAdded, isOutdated := map[Selector]bool{}, p.findOutdatedEntries()
	for index, entry := range p.Trash {
		switch {
		case isOutdated[index]:
			plan.Superseded = append(plan.Superseded, entry)
		case entry.Timestamp >= upperBound:
			excluded = append(excluded, entry)
		case entry.WasAdded:
			isAdded[entry.MakeSelector()], plan.Restored = true, append(plan.Restored, entry)
		default:
			entries = append(entries, entry)
		}
	}
	var merged []Descriptor
	nullReplacedAt, hasNullVersion := p.getNullReplacedAt(), false
	for _, version := range slices.Concat(p.Versions, entries) {
		isTrashed, undeletes := version.TrashedBy != 0, p.Undeletes && version.TrashedAt >= p.Scope.Since
		rangeIndex, isCovered := p.Value.FindDeletedRange(version.Timestamp)
		isDeleted := isCovered && p.Value.DeletedRanges[rangeIndex].Oldest != 0
		isDeleted = isDeleted || version.TrashedBy == MirrorDelete || p.Link.IsTrashUnordered(version.TrashedAt)
		if version.IsNull {
			isDeleted = isDeleted || version.Timestamp < nullReplacedAt
		}
		switch {
		case isAdded[version.MakeSelector()]:
			plan.undoneMarkers[version.Timestamp] = true
			if isTrashed {
				plan.Restored = append(plan.Restored, version)
			}
			continue
		case isTrashed && (isDeleted && !undeletes || version.IsNull && hasNullVersion):
			plan.Superseded = append(plan.Superseded, version)
		case isTrashed && version.Timestamp <= p.UnverifiedThrough && !undeletes:
			plan.Unverified = append(plan.Unverified, version)
		default:
			merged = append(merged, version)
		}
		hasNullVersion = hasNullVersion || version.IsNull
	}
	SortVersions(merged)
	for _, version := range merged {
		p.appendVersion(plan, version)
	}
	return plan, excluded
}

// findOutdatedEntries returns the indexes of the entries of p.Trash whose ID or position an import has used again since, for a
// version that is present or in a later entry.
func (p *RestorePlanner) findOutdatedEntries() map[int]bool {
	isOutdated, usedIDs, usedTimestamps := map[int]bool{}, map[uint64]bool{}, map[int64]bool{}
	useVersion := func(version *Descriptor) (isUsed bool) {
		digest := version.ComputeSourceDigest()
		if usedTimestamps[version.Timestamp] || usedIDs[digest] {
			return true
		}
		// The digests of null versions that clients have written need not differ.
		usedTimestamps[version.Timestamp], usedIDs[digest] = true, !version.IsNull || version.Attributes.Source != nil
		return false
	}
	for index := range p.Versions {
		useVersion(&p.Versions[index])
	}
	var indexes []int
	for index := range p.Trash {
		if !p.Trash[index].WasAdded {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(p.Trash[b].TrashedAt, p.Trash[a].TrashedAt) })
	for _, index := range indexes {
		isOutdated[index] = useVersion(&p.Trash[index])
	}
	return isOutdated
}

// DescribeUndoneMarkers sets request.UndoneMarkers for plan.
func (p *RestorePlanner) DescribeUndoneMarkers(plan *RestorePlan, request *RestoreCommand) {
	for _, marker := range slices.Concat(p.Versions, p.Trash) {
		if p.Link != nil && plan.undoneMarkers[marker.Timestamp] && marker.IsDeleteMarker && !marker.WasAdded {
			request.UndoneMarkers = append(request.UndoneMarkers, describeRemoved(&marker, 0))
		}
	}
}

// appendVersion leaves a noncurrent version in the trash if a rule would expire it again at once.
func (p *RestorePlanner) appendVersion(plan *RestorePlan, entry Descriptor) {
	version, newerCount := entry, len(plan.Versions)
	version.TrashedAt, version.TrashedBy = 0, 0
	if newerCount > 0 && (version.NoncurrentSince == 0 || plan.undoneMarkers[version.NoncurrentSince]) {
		successor := &plan.Versions[newerCount-1]
		version.NoncurrentSince = successor.Timestamp
		if successor.IsDeleteMarker && successor.MarkerOrigin != markerOriginClient {
			// Equality would prove to a later restore that the marker hid version, but a version between them may have left the trash.
			version.NoncurrentSince--
		}
	}
	if entry.TrashedBy != 0 {
		if ruleID, isDue := p.FindDueRule(&version, newerCount, false); isDue && newerCount > 0 {
			plan.Due, plan.DueRuleID = append(plan.Due, entry), ruleID
			return
		}
		plan.Restored = append(plan.Restored, entry)
		if p.Link != nil {
			version.RestoredFor = p.Link.CreatedAt
		}
	}
	plan.Versions = append(plan.Versions, version)
}

// getNullReplacedAt returns 0 if a record of format version 1 has supplied the timestamp of a write that
// provably replaced no null version.
func (p *RestorePlanner) getNullReplacedAt() int64 {
	timestamp := p.Value.NullReplacedAt
	isOtherVersion := func(version Descriptor) bool { return version.Timestamp == timestamp && !version.IsNull }
	isUpload := func(upload OpenUpload) bool { return upload.Timestamp == timestamp }
	if slices.ContainsFunc(p.Versions, isOtherVersion) || slices.ContainsFunc(p.Trash, isOtherVersion) ||
		slices.ContainsFunc(p.Value.Uploads, isUpload) {
		return 0
	}
	return timestamp
}
