package admin

import (
	"fmt"

	"ringstore/internal/transport/rpc"
)

// assessHalt adds the findings of a status for which IsHalted holds. The rest of that status is not reliable.
func (r *Report) assessHalt() {
	if r.ForkEvidence != "" {
		action := "keep the nodes running, run `ringstore controller backup`, start all controllers with empty data directories, " +
			"then run `ringstore controller restore`"
		if r.Revision == 0 {
			action = "keep the nodes running, and run `ringstore controller restore` with the latest backup"
		}
		r.addFinding(HealthCritical, "catalog_forked", "the controllers have lost state, and refuse changes and removals: "+r.ForkEvidence, action)
	}
	if r.IsUnconfirmed {
		r.assessWitnesses()
	}
	if r.IsStateDisputed {
		r.addFinding(HealthCritical, "controllers_disagree", "the controllers have different states, and refuse changes and removals",
			"start every controller, so that a majority decides; if that is impossible, restore them from a backup")
	}
}

func (r *Report) assessWitnesses() {
	const code, summary = "catalog_unconfirmed", "controllers have restarted, and serve nothing until the nodes confirm their catalog"
	if r.MissingWitnessCount == 0 {
		r.addFinding(HealthCritical, code, summary+"; the state of the data is unknown", "wait a few seconds")
		return
	}
	r.addNames(HealthCritical, code, summary+"; silent nodes", r.SilentWitnesses, fmt.Sprintf("start %d of them; if they or their state "+
		"directories are lost, run `ringstore controller backup`, start all controllers with empty data directories, "+
		"then run `ringstore controller restore --force`", r.MissingWitnessCount))
}

func (r *Report) assessRaftGroup() {
	var foreign []string
	for _, controller := range r.Controllers {
		if controller.IsForeign {
			foreign = append(foreign, controller.Address)
		}
	}
	r.addNames(HealthAttention, "controllers_foreign", "controllers whose data directory belongs to another Raft group", foreign,
		"start the nodes: these controllers rejoin once most nodes follow the leader")
	if !r.IsHalted() {
		r.addNames(HealthCritical, "witnesses_down", "nodes down without which changes fail, and moves and removals wait", r.SilentWitnesses,
			"start them; if they will not return, run `ringstore node revoke NAME` for each, because `node remove` does not end the wait")
	}
	health, nextStep := HealthOK, "upgrade or start them; remove a node that will not return"
	if rpc.ClusterVersion(r.ClusterVersion) < rpc.MinClusterVersion {
		health, nextStep = HealthCritical, "nothing is served until these run this release; revoke a node that will not return"
	}
	r.addNames(health, "upgrade_incomplete", fmt.Sprintf("processes that keep cluster version %d active", r.ClusterVersion),
		r.OutdatedProcesses, nextStep)
	if r.AwaitsFirstBarrier {
		r.addFinding(HealthCritical, "migration_incomplete", "clients get 503 until every partition of the earlier release is settled",
			"wait; every partition needs a quorum, so start the nodes that are down, or declare their devices lost")
	}
}
