package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// FaultTolerance is what the lists survive once all their copies exist.
type FaultTolerance struct {
	NodeCount int `json:"nodes"`
	// ZoneCount counts the zones that hold partitions.
	ZoneCount int `json:"zones"`
	// RequiredZones maps a zone to the policies of which some partition loses its quorum or too many copies with that zone.
	// It is empty for a cluster of one zone.
	RequiredZones map[string][]string `json:"required_zones,omitempty"`
	// SiteCount and RequiredSites are the same for sites. They are zero unless some zone has the form SITE/RACK.
	SiteCount     int                 `json:"sites,omitempty"`
	RequiredSites map[string][]string `json:"required_sites,omitempty"`
	// SitesRequiredForWrites maps a site to the policies of which some list has too few other devices for the write rule.
	SitesRequiredForWrites map[string][]string `json:"sites_required_for_writes,omitempty"`
	// HasUnconfirmedObjects means that some object is not known to survive each zone and site that the lists do.
	HasUnconfirmedObjects bool `json:"unconfirmed_objects,omitempty"`
}

// String returns the object of "survives".
func (f *FaultTolerance) String() string {
	text := fmt.Sprintf("the loss of any %d nodes", f.NodeCount)
	if f.HasUnconfirmedObjects {
		return text + "; some objects are not yet confirmed to survive more"
	}
	text += describeDomainLoss("zone", f.ZoneCount, f.RequiredZones)
	if len(f.RequiredZones) == 0 {
		text += describeDomainLoss("site", f.SiteCount, f.RequiredSites)
	}
	if len(f.RequiredSites) == 0 && len(f.SitesRequiredForWrites) > 0 {
		text += "; writes need site " + strings.Join(describeDomains(f.SitesRequiredForWrites), ", ")
	}
	return text
}

func describeDomainLoss(kind string, domainCount int, required map[string][]string) string {
	switch {
	case domainCount <= 1:
		return ""
	case len(required) == 0:
		return ", or of any one " + kind
	case len(required) == domainCount:
		return ", but not of a " + kind
	}
	return ", but not of " + kind + " " + strings.Join(quoteAll(slices.Sorted(maps.Keys(required))), " or ")
}

func quoteAll(texts []string) (quoted []string) {
	for _, text := range texts {
		quoted = append(quoted, fmt.Sprintf("%q", text))
	}
	return quoted
}

func describeDomains(policiesByDomain map[string][]string) (names []string) {
	for _, domain := range slices.Sorted(maps.Keys(policiesByDomain)) {
		names = append(names, fmt.Sprintf("%q (%s)", domain, strings.Join(policiesByDomain[domain], " and ")))
	}
	return names
}

// domainAssessment describes one level of failure domains.
type domainAssessment struct {
	domainCount                         int
	requiredForReads, requiredForWrites map[string][]string
}

// assessDomains examines both lists of a moving partition, because it needs a quorum of each.
func assessDomains(m *catalog.Map, getDomain func(zone string) string) domainAssessment {
	type domainState struct {
		positionCount                           int
		isListed                                bool
		isRequiredForReads, isRequiredForWrites [ring.PolicyCount]bool
	}
	domains, deviceDomains := map[string]*domainState{}, make([]*domainState, len(m.Devices))
	for device := range m.AllDevices() {
		name := getDomain(m.FindNode(device.Node).Zone)
		domains[name] = cmp.Or(domains[name], &domainState{})
		deviceDomains[device.ID] = domains[name]
	}
	for placement := range m.AllPlacements() {
		policy := placement.Partition.Policy()
		for _, list := range [...]ring.List{placement.Current, placement.Next} {
			for position, id := range list {
				domain := deviceDomains[id]
				domain.positionCount++
				domain.isListed = true
				// The voters and the holders of copies are both prefixes of the list, and each tolerates FaultTolerance losses.
				if position < policy.MinListLength() && domain.positionCount > policy.FaultTolerance() {
					domain.isRequiredForReads[policy] = true
				}
				if len(list)-domain.positionCount < policy.WriteCount() {
					domain.isRequiredForWrites[policy] = true
				}
			}
			for _, id := range list {
				deviceDomains[id].positionCount = 0
			}
		}
	}
	result := domainAssessment{requiredForReads: map[string][]string{}, requiredForWrites: map[string][]string{}}
	for name, domain := range domains {
		if domain.isListed {
			result.domainCount++
		}
		for policy := range ring.Policy(ring.PolicyCount) {
			if domain.isRequiredForReads[policy] {
				result.requiredForReads[name] = append(result.requiredForReads[name], policy.String())
			}
			if domain.isRequiredForReads[policy] || domain.isRequiredForWrites[policy] {
				result.requiredForWrites[name] = append(result.requiredForWrites[name], policy.String())
			}
		}
	}
	if result.domainCount == 1 {
		return domainAssessment{domainCount: 1}
	}
	return result
}

func computeFaultTolerance(m *catalog.Map) *FaultTolerance {
	zones := assessDomains(m, func(zone string) string { return zone })
	f := &FaultTolerance{NodeCount: toleratedNodeCount, ZoneCount: zones.domainCount, RequiredZones: zones.requiredForReads}
	if slices.ContainsFunc(m.Nodes, func(node *catalog.Node) bool { return node != nil && ring.GetSite(node.Zone) != node.Zone }) {
		sites := assessDomains(m, ring.GetSite)
		f.SiteCount, f.RequiredSites, f.SitesRequiredForWrites = sites.domainCount, sites.requiredForReads, sites.requiredForWrites
	}
	return f
}

// assessFaultTolerance adds only notes, because the layout may be intended, and procedures wait for HealthOK.
func (r *Report) assessFaultTolerance(m *catalog.Map) {
	if !m.HasRing(ring.Hot) {
		return
	}
	r.FaultTolerance = computeFaultTolerance(m)
	r.addNames(HealthOK, "zones_required", "zones whose loss would lose objects", describeDomains(r.FaultTolerance.RequiredZones),
		"to survive the loss of a zone, hot buckets need 3 zones, and cold buckets 3 zones of 4 nodes")
	r.addNames(HealthOK, "sites_required", "sites whose loss would lose objects", describeDomains(r.FaultTolerance.RequiredSites),
		"to survive the loss of a site, hot buckets need 3 sites, and cold buckets 3 sites of 4 nodes")
}
