package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// FaultTolerance is what the current lists survive once all their copies exist.
type FaultTolerance struct {
	NodeCount int `json:"nodes"`
	// ZoneCount counts the zones that hold partitions.
	ZoneCount int `json:"zones"`
	// RequiredZones maps a zone to the policies of which some partition loses its quorum or too many copies with that zone.
	// It is empty for a cluster of one zone.
	RequiredZones map[string][]string `json:"required_zones,omitempty"`
}

// String returns the object of "survives".
func (f *FaultTolerance) String() string {
	text := fmt.Sprintf("the loss of any %d nodes", f.NodeCount)
	switch {
	case f.ZoneCount == 1:
		return text
	case len(f.RequiredZones) == 0:
		return text + ", or of any one zone"
	case len(f.RequiredZones) == f.ZoneCount:
		return text + ", but not of a zone"
	}
	return text + ", but not of zone " + strings.Join(quoteAll(slices.Sorted(maps.Keys(f.RequiredZones))), " or ")
}

func quoteAll(texts []string) (quoted []string) {
	for _, text := range texts {
		quoted = append(quoted, fmt.Sprintf("%q", text))
	}
	return quoted
}

func computeFaultTolerance(m *catalog.Map) *FaultTolerance {
	getZone := func(id ring.DeviceID) string { return m.FindNode(m.FindDevice(id).Node).Zone }
	zones, required := map[string]bool{}, map[string][]string{}
	counts := map[string]int{}
	for placement := range m.AllPlacements() {
		policy := placement.Partition.Policy()
		clear(counts)
		// The voters and the holders of copies are both prefixes of the list, and each tolerates FaultTolerance losses.
		for _, id := range placement.Current[:policy.MinListLength()] {
			zone := getZone(id)
			zones[zone] = true
			counts[zone]++
			if counts[zone] > policy.FaultTolerance() && !slices.Contains(required[zone], policy.String()) {
				required[zone] = append(required[zone], policy.String())
			}
		}
	}
	if len(zones) == 1 {
		required = nil
	}
	return &FaultTolerance{NodeCount: toleratedNodeCount, ZoneCount: len(zones), RequiredZones: required}
}

// assessFaultTolerance adds only a note, because the layout may be intended, and procedures wait for HealthOK.
func (r *Report) assessFaultTolerance(m *catalog.Map) {
	if !m.HasRing(ring.Hot) {
		return
	}
	r.FaultTolerance = computeFaultTolerance(m)
	var names []string
	for _, zone := range slices.Sorted(maps.Keys(r.FaultTolerance.RequiredZones)) {
		names = append(names, fmt.Sprintf("%q (%s)", zone, strings.Join(r.FaultTolerance.RequiredZones[zone], " and ")))
	}
	r.addNames(HealthOK, "zones_required", "zones whose loss would lose objects", names,
		"to survive the loss of a zone, hot buckets need 3 zones, and cold buckets 3 zones of 4 nodes")
}
