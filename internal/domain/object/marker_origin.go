package object

import (
	"slices"
)

// recordMarkerOrigin applies to the delete marker that u has added, if any, and to its trash entry.
func (u *update) recordMarkerOrigin() {
	current := u.value.findCurrent()
	if current == nil || !current.IsDeleteMarker || current.Timestamp != u.result.Timestamp {
		return
	}
	switch {
	case u.command.Remove == nil:
		current.MarkerOrigin = markerOriginClient
	case findVersionIndex(u.value.Versions, u.command.Remove.Selector) >= 0:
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

// planRestore is planTrash, but also undoes the expiry that hid an expired version if the trash entry of its
// delete marker has been dropped. The marker of an expiry whose version is not in the trash always stays.
func (p *restorePlanner) planRestore() *restorePlan {
	plan := p.planTrash()
	if len(plan.versions) == 0 || !plan.versions[0].IsDeleteMarker {
		return plan
	}
	marker := plan.versions[0]
	isHidden := func(version descriptor) bool {
		return version.TrashedBy == ExpireVersion && !version.IsDeleteMarker && version.NoncurrentSince == marker.Timestamp
	}
	isMarkerEntry := func(entry descriptor) bool { return entry.WasAdded && entry.Timestamp == marker.Timestamp }
	hiddenIndex := slices.IndexFunc(p.trash, isHidden)
	if hiddenIndex < 0 || slices.ContainsFunc(p.trash, isMarkerEntry) {
		return plan
	}
	hidden, isHiddenRestored := p.trash[hiddenIndex], slices.ContainsFunc(plan.restored, isHidden)
	if marker.MarkerOrigin != markerOriginExpiry {
		plan.hasUnverifiedMarker = isHiddenRestored && marker.MarkerOrigin == markerOriginUnknown
		return plan
	}
	marker.WasAdded, marker.TrashedAt, marker.TrashedBy = true, hidden.TrashedAt, ExpireVersion
	extended := *p
	extended.trash = append(slices.Clone(p.trash), marker)
	sortVersions(extended.trash)
	switch extendedPlan := extended.planTrash(); {
	case len(extendedPlan.versions) > 0 && extendedPlan.versions[0].Timestamp == hidden.Timestamp:
		return extendedPlan
	case isHiddenRestored:
		// A rule would hide the version again. With this entry, a later restore removes the marker.
		plan.due, plan.dueRuleID = append(plan.due, marker), extendedPlan.dueRuleID
	}
	return plan
}
