package admin

import "ringstore/internal/cluster/controlapi"

// minTypicalZoneSize is the mean number of nodes per zone from which a zone with one node is probably a typing error.
const minTypicalZoneSize = 3

// assessTopology reports nodes that their peers cannot reach, and zones that need an operator.
func (r *Report) assessTopology() {
	var unreachable, brokenLinks, awaiting []string
	var memberCount int
	zones := map[string][]controlapi.NodeStatus{}
	for _, node := range r.Nodes {
		if isRetired(node) {
			continue
		}
		memberCount++
		zones[node.Zone] = append(zones[node.Zone], node)
		if node.IsUnreachable {
			unreachable = append(unreachable, node.Name+" at "+node.Address)
		}
		for _, peer := range node.UnreachablePeers {
			brokenLinks = append(brokenLinks, node.Name+" to "+peer)
		}
		if node.AwaitsApproval {
			awaiting = append(awaiting, node.Name)
		}
	}
	r.addNames(HealthDegraded, "nodes_unreachable", "nodes that run, but that their peers cannot reach", unreachable,
		"check the firewall and rpc_address of each, or run `ringstore node set-address NAME HOST:PORT`")
	r.addNames(HealthDegraded, "links_down", "calls fail from", brokenLinks, "check the network and the firewalls between these nodes")
	r.addNames(HealthAttention, "nodes_await_approval", "new nodes whose zone would make them take far more than their share", awaiting,
		"run `ringstore node set-zone NAME ZONE` if the zone is wrong, then `ringstore node approve NAME... --dry-run`")

	var isolated []string
	for _, node := range r.Nodes {
		if members := zones[node.Zone]; len(members) == 1 && members[0].ID == node.ID && memberCount > minTypicalZoneSize*len(zones) {
			isolated = append(isolated, node.Name+" in zone \""+node.Zone+"\"")
		}
	}
	r.addNames(HealthOK, "single_node_zones", "nodes that are alone in their zone", isolated,
		"if the zone is wrong or missing, run `ringstore node set-zone NAME ZONE`")
}
