package simulation

import (
	"fmt"
	"slices"
	"strings"

	"ringstore/internal/domain/object"
)

const (
	exposureCause = "the other site has expired it and then deleted another one"
	hidingCause   = "which the other site has removed"
)

// siteListings holds the versions of each key at both sites, newest first.
type siteListings map[string][2][]object.Info

func (m *historyModel) listBothSites() siteListings {
	listings := siteListings{}
	for _, name := range m.sites.names {
		listings[name] = [2][]object.Info{m.listVersions(0, name), m.listVersions(1, name)}
	}
	return listings
}

// isRemovedAndHidden reports whether one site had removed the version id of the key name in listings, and the other did not serve it.
func (m *historyModel) isRemovedAndHidden(listings siteListings, name string, id object.VersionID) bool {
	for site, versions := range listings[name] {
		other := listings[name][1-site]
		wasSeen := slices.ContainsFunc(m.writes[name], func(write *modelWrite) bool {
			// A failback undoes the former primary's expiry of a version that a client there had made current again.
			return write.id == id && write.wasSeen[site] && (site == m.primary || !write.wasUndeleted[site])
		})
		if wasSeen && !containsVersion(versions, id) && (len(other) == 0 || other[0].VersionID != id) {
			return true
		}
	}
	return false
}

// isExposureConflict reports whether the version id of the key name is a documented conflict: the former primary has had it and expired
// it, and it would be current at the new one. If isHidden, it must lie below a deleted version there. Otherwise a client of the former
// primary must have deleted another since that expiry. before is the state at the start of the failback.
func (m *historyModel) isExposureConflict(before siteListings, name string, id object.VersionID, isHidden bool) bool {
	findWrite := func(id object.VersionID) *modelWrite {
		if index := slices.IndexFunc(m.writes[name], func(write *modelWrite) bool { return write.id == id }); index >= 0 {
			return m.writes[name][index]
		}
		return &modelWrite{}
	}
	former, versions := 1-m.primary, before[name][m.primary]
	index := slices.IndexFunc(versions, func(info object.Info) bool { return !findWrite(info.VersionID).isDeleted })
	return index >= 0 && versions[index].VersionID == id && !versions[index].IsDeleteMarker &&
		findWrite(id).wasSeen[former] && !containsVersion(before[name][former], id) &&
		(isHidden && index > 0 || !isHidden && findWrite(id).hasExpiredBeforeDelete[former])
}

// waitForAdoption requires that no version becomes current for which isRemovedAndHidden holds in before, the state at the start of
// the failback. It accepts a conflict only if isExposureConflict holds, and then deletes its version.
func (m *historyModel) waitForAdoption(before siteListings) {
	type keyVersion struct {
		name string
		id   object.VersionID
	}
	for m.violation == nil {
		var conflicts []keyVersion
		m.waitForSiteExcept(m.primary, func(cause string) bool {
			var exposed keyVersion
			_, err := fmt.Sscanf(cause, "key=%q version_id=%24s", &exposed.name, &exposed.id)
			_, hidden, isHidden := strings.Cut(cause, "it hides version_id=")
			isHidden = isHidden && strings.HasSuffix(cause, hidingCause)
			if isHidden {
				exposed.id = object.VersionID(strings.TrimSuffix(hidden, ", "+hidingCause))
			}
			if err == nil && (isHidden || strings.Contains(cause, exposureCause)) && m.isExposureConflict(before, exposed.name, exposed.id, isHidden) {
				if !slices.Contains(conflicts, exposed) {
					conflicts = append(conflicts, exposed)
				}
				return true
			}
			return strings.HasSuffix(cause, "an earlier change of the key has not arrived") &&
				slices.ContainsFunc(conflicts, func(conflict keyVersion) bool { return conflict.name == exposed.name })
		})
		if len(conflicts) == 0 {
			break
		}
		for _, exposed := range conflicts {
			m.Counts["site.exposure_conflict"]++
			m.deleteWrite(m.primary, exposed.name, exposed.id)
		}
	}
	for _, name := range m.sites.names {
		versions := m.listVersions(m.primary, name)
		if len(versions) > 0 && !versions[0].IsDeleteMarker && m.isRemovedAndHidden(before, name, versions[0].VersionID) {
			m.reportViolation("key=%s has %v after an adoption, and had %v and %v", name, describeVersions(versions),
				describeVersions(before[name][0]), describeVersions(before[name][1]))
		}
	}
}
