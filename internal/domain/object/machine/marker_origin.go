package machine

import (
	"slices"
)

// IsExpiryMarker reports whether a lifecycle rule has added d above the version that it expired.
func (d *Descriptor) IsExpiryMarker() bool { return d.MarkerOrigin == markerOriginExpiry }

// recordImportedMarkerOrigin gives an expiry's marker at a replica the trash entry that it has at the primary, so that a restore has
// the same effect at both sites.
func (u *update) recordImportedMarkerOrigin(marker *Descriptor) error {
	marker.MarkerOrigin = markerOriginClient
	if !u.command.Put.Import.IsExpiry || u.configuration.Link == nil {
		return nil
	}
	marker.MarkerOrigin = markerOriginExpiry
	switch {
	case u.bucket.Import.IsAdopting():
		return NewError(CodeImportConflict, "the other site has expired the key, and only the rules of the primary apply")
	case marker.Attributes.Source.ModifiedAt <= u.getClock().GetTrashCutoff(u.bucket.ID):
	case u.value.IsTrashFull():
		return &Error{Code: CodeNeedsTrashSpill}
	default:
		entry := *marker
		entry.WasAdded, entry.NoncurrentSince = true, 0
		u.addToTrash(entry)
	}
	return nil
}

// recordMarkerOrigin applies to the delete marker that u has added, if any, and to its trash entry.
func (u *update) recordMarkerOrigin() {
	current := u.value.FindCurrent()
	if current == nil || !current.IsDeleteMarker || current.Timestamp != u.result.Timestamp || current.Attributes.Source != nil {
		return
	}
	switch {
	case u.command.Remove == nil:
		current.MarkerOrigin = markerOriginClient
	case FindVersionIndex(u.value.Versions, u.command.Remove.Selector) >= 0:
		current.MarkerOrigin = markerOriginExpiry
	default:
		current.MarkerOrigin = markerOriginNullExpiry
	}
	for index := range u.value.Trash {
		if entry := &u.value.Trash[index]; entry.WasAdded && entry.Timestamp == current.Timestamp {
			entry.MarkerOrigin = current.MarkerOrigin
		}
	}
}

// PlanRestore is planTrash, but also undoes the expiry that hid an expired version if the trash entry of its
// delete marker has been dropped. The marker of an expiry whose version is not in the trash always stays.
func (p *RestorePlanner) PlanRestore() *RestorePlan {
	plan := p.planTrash()
	if len(plan.Versions) == 0 || !plan.Versions[0].IsDeleteMarker {
		return plan
	}
	marker := plan.Versions[0]
	isHidden := func(version Descriptor) bool {
		return version.TrashedBy == ExpireVersion && !version.IsDeleteMarker && version.NoncurrentSince == marker.Timestamp
	}
	isMarkerEntry := func(entry Descriptor) bool { return entry.WasAdded && entry.Timestamp == marker.Timestamp }
	hiddenIndex := slices.IndexFunc(p.Trash, isHidden)
	if hiddenIndex < 0 || slices.ContainsFunc(p.Trash, isMarkerEntry) {
		return plan
	}
	hidden, isHiddenRestored := p.Trash[hiddenIndex], slices.ContainsFunc(plan.Restored, isHidden)
	if marker.MarkerOrigin != markerOriginExpiry {
		plan.HasUnverifiedMarker = isHiddenRestored && marker.MarkerOrigin == MarkerOriginUnknown
		return plan
	}
	marker.WasAdded, marker.TrashedAt, marker.TrashedBy = true, hidden.TrashedAt, ExpireVersion
	extended := *p
	extended.Trash = append(slices.Clone(p.Trash), marker)
	SortVersions(extended.Trash)
	switch extendedPlan := extended.planTrash(); {
	case len(extendedPlan.Versions) > 0 && extendedPlan.Versions[0].Timestamp == hidden.Timestamp:
		return extendedPlan
	case isHiddenRestored:
		// A rule would hide the version again. With this entry, a later restore removes the marker.
		plan.Due, plan.DueRuleID = append(plan.Due, marker), extendedPlan.DueRuleID
	}
	return plan
}
