package mutation_test

var reconfigurationGroups = []mutationGroup{
	{[]string{"internal/service/controller/state"}, []mutation{
		{"controller-removal-keeps-majority", "service/controller/state", "checkRemoval", "workingCount <= remainingCount/2", "false"},
		{"controller-removal-takes-failed-first", "service/controller/state", "checkRemoval", "workingCount < remainingCount:", "false:"},
		{"controller-removal-keeps-three", "service/controller/state", "checkRemoval", "remainingCount < minVoterCount", "false"},
		{"controller-move-keeps-majority", "service/controller/state", "checkMove", "workingCount <= len(h.VoterIDs)/2", "false"},
		{"controller-promotion-keeps-majority", "service/controller/state", "MayPromote", "> (len(h.VoterIDs)+1)/2", "> 0"},
		{"controller-change-needs-version", "service/controller/state", "CheckControllerGate",
			"!m.ClusterVersion.Permits(rpc.GateControllerMembership)", "false"},
		{"restore-takes-controllers-of-group", "service/controller/state", "restoreControllers", "set != nil", "false"},
	}},
	{[]string{"internal/cluster/controlapi"}, []mutation{
		{"directory-keeps-newer-set", "cluster/controlapi", "replace", "set.Version > held.set.Version", "set.Version != held.set.Version"},
		{"directory-keeps-edit", "cluster/controlapi", "replace", "supersedesEdit && ", ""},
		{"directory-belongs-to-cluster", "cluster/controlapi", "OpenDirectory", "file.ClusterID != d.clusterID || ", ""},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"election-counts-voters", "service/controller", "decideElection", "slices.Contains(voterIDs, id)", "id > 0"},
		{"election-omits-own-nonvote", "service/controller", "decideElection", "if own.IsNonvoter", "if false"},
		{"promotion-needs-master-key", "service/controller", "inspectControllers", "l.masterKey.Key())) == nil",
			"l.masterKey.Key())) != errNotVoter"},
		{"moved-leader-does-not-work", "service/controller", "inspectControllers", "return l.isAtOwnAddress()", "return true"},
		{"moved-controller-is-dialed", "service/controller", "isAtListedAddress", "c.getChangedSet() == nil", "id > 0"},
		{"moved-leader-transfers", "service/controller", "watchOwnAddress", "id == l.id", "id > 0"},
		{"stale-voter-finds-new-voters", "service/controller", "recordCaller", "int(caller.ID) >", "0 >"},
		{"stale-voter-counts-new-voters", "service/controller", "selectVoterIDs", "peer.Log.compare(latest) > 0", "latest.Index == 0"},
		{"stale-voter-elects-new-voter", "service/controller", "recognizeNewVoter", "len(ids) > 0", "len(ids) < 0"},
		{"candidates-send-distinct-addresses", "service/controller", "EncodePeer", "return []byte(id)", "return []byte(id)[:0]"},
		{"vote-is-stored-by-id", "service/controller", "recognizeNewVoter", "header.Addr = header.ID", ""},
		{"unknown-candidate-needs-later-log", "service/controller", "recognizeNewVoter", "Stats())) <= 0", "Stats())) < 0"},
		{"voters-come-from-intact-log", "service/controller", "selectVoterIDs", "isIntact(peer) && ", ""},
		{"master-key-needs-voters", "service/controller", "isVoterMajority", "> len(voterIDs)/2", ">= len(voterIDs)/2"},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"read-needs-majority", "service/controller", "isTermCurrent", "confirmedCount > len(voterIDs)/2", "confirmedCount > 0"},
		{"read-needs-admitted-voter", "service/controller", "confirmsTerm", "reply.IsAdmitted && ", ""},
		{"read-needs-same-term", "service/controller", "confirmsTerm", "reply.Term == term", "reply.Term >= term"},
	}},
	{[]string{"internal/service/controller/scheduler", "test/simulation"}, []mutation{
		{"emptied-move-is-aborted", "service/controller/scheduler", "settleJointMoves", " || b.isBlockedByNextList(placement)", ""},
		{"emptied-move-needs-current-list", "service/controller/scheduler", "isBlockedByNextList",
			" && placement.Current.HasQuorum(policy, isIntact)", ""},
	}},
	{[]string{"internal/service/node"}, []mutation{
		{"answered-start-prevents-resume", "service/node", "obtainIncarnations", "!controlapi.IsControllerBusy(err)", "false"},
	}},
	{[]string{"internal/service/controller/raftstore"}, []mutation{
		{"snapshot-membership-is-checked", "service/controller/raftstore", "isMembershipConsistent",
			"string(membership) == formatMembership(meta.Configuration, meta.ConfigurationIndex)", "true"},
	}},
}
