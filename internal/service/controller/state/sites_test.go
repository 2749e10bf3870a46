package state_test

import (
	"fmt"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

func TestZoneHasAtMostASiteAndARack(t *testing.T) {
	t.Parallel()
	d := initializeZones(t, rpc.SupportedClusterVersion, 5)
	for zone, isValid := range map[string]bool{"a": true, "a/b": true, "": false, "a/": false, "/b": false, "a/b/c": false, "a /b": false} {
		_, err := d.PreviewMembership(&controlapi.MembershipChange{Rezone: []controlapi.NodeZone{{Node: d.Map().Nodes[1].Name, Zone: zone}}})
		if (err == nil) != isValid {
			t.Errorf("zone=%q: error=%v, expected is_valid=%v", zone, err, isValid)
		}
	}
}

func TestWitnessesTolerateTheLossOfAnySiteOrRack(t *testing.T) {
	t.Parallel()
	// Each pair of characters is the site and the rack of a node.
	for layout, getDomain := range map[string]func(zone string) string{
		"a1a1a2a2a3a3a4a4b1b2c1c2": ring.GetSite,
		"a1a1a1a1a1a1a1a1a2a2b1b1": func(zone string) string { return zone },
		"a1a1a1a2a2a2a3a3a3b1c1":   func(zone string) string { return zone },
	} {
		d, change := initializeZones(t, rpc.SupportedClusterVersion, len(layout)/2), new(controlapi.MembershipChange)
		for node := range d.Map().AllNodes() {
			zone := fmt.Sprintf("%c/%c", layout[2*node.ID-2], layout[2*node.ID-1])
			change.Rezone = append(change.Rezone, controlapi.NodeZone{Node: node.Name, Zone: zone})
		}
		d.Execute(state.Command{Administer: &controlapi.AdminChange{ChangeMembership: change}}, 0)
		startAllDevices(d)
		dropFormerWitnesses(d)
		for lost := range d.Map().AllNodes() {
			if !isWitnessedWithout(d, func(node *catalog.Node) bool { return getDomain(node.Zone) == getDomain(lost.Zone) }) {
				t.Errorf("layout=%s: witnesses=%v need domain=%q", layout, d.Witnesses().Current, getDomain(lost.Zone))
			}
		}
	}
}
