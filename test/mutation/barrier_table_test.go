package mutation_test

var barrierGroups = []mutationGroup{
	{[]string{"internal/replication/register"}, []mutation{
		{"barrier-settles-silent-primary", "replication/register", "needsSettlement", "return containsDevice(silent, device)", "return false"},
		{"barrier-replaces-stale-coordinator", "replication/register", "settleAtCurrentCoordinator", "[]ring.DeviceID{stale}", "nil"},
		{"barrier-waits-for-rounds", "replication/register", "needsSettlement", "!d.waitForOpenRounds(deadline)", "false"},
		{"barrier-settles-failed-round", "replication/register", "needsSettlement", "!failed.IsZero() && ", "false && "},
		{"barrier-settles-after-start", "replication/register", "needsSettlement", "d.device.IsNew && ", ""},
		{"barrier-settles-after-move", "replication/register", "needsSettlement", "settled.Epoch < d.placement.Epoch", "settled.IsZero()"},
		{"barrier-needs-quorums", "replication/register", "waitForReplies", " && p.hasConfirmedQuorums()", ""},
		{"barrier-uses-one-epoch", "replication/register", "handleBarrier", "m.Epoch != request.Epoch", "false"},
		{"barrier-waits-for-skipped-key", "replication/register", "runSettlement",
			"c.startCompletion(unsettledKeys,", "c.startCompletion(unsettledKeys[:0],"},
		{"barrier-waits-for-dropped-range", "replication/register", "startCompletion", "len(ranges) > maxNewRangeCount", "false"},
		{"settlement-needs-revision", "replication/register", "handleStoreSettlement", "checkRevision(d.m, request.Header.Route.Revision)", "nil"},
		{"settlement-is-shared", "replication/register", "findOrStartSettlement", "if state.running == nil {", "if true {"},
		{"shared-settlement-is-recent", "replication/register", "findOrStartSettlement", " && revision <= state.latest.Revision", ""},
		{"settlement-waits-for-key-locks", "replication/register", "runSettlement", "c.waitForKeyLocks()", "error(nil)"},
		{"superseded-process-wins-no-ballot", "replication/register", "handlePrepare", "ring.List{request.Header.Ballot.Device}", "ring.List{}"},
		{"move-copies-obsolete-ranges", "replication/register", "copyObsoleteRanges", "len(ranges) == 0", "true"},
		{"settlement-keeps-earlier-ranges", "replication/register", "selectStorableRanges", "return nil", "return ranges"},
		{"settlement-counts-stored-ranges", "replication/register", "listObsoleteRanges", "coveredThrough.Less(stored.Before)", "true"},
		{"range-disproves-reproposal", "replication/register", "findOwnWrites", "c.hasObsoleteContents(key, record, record.Version)", "false"},
		{"reproposal-needs-one-range", "replication/register", "hasObsoleteContents", ", through)", ", record.GetContentVersion())"},
		{"obsolete-reproposal-awaits-voter", "replication/register", "dropProposal", "c.mayRepeatObsolete(key, v.record, lower.record)", "false"},
		{"barrier-confirms-suspicion", "replication/register", "pollVoters", "c.server.isSilentForLeader(device)", "false"},
	}},
	{[]string{"test/simulation"}, []mutation{
		{"deletion-without-barrier-blocks-reads", "domain/object", "checkBucketReadable", " && !m.IsDeletingWithoutBarrier(bucket)", ""},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"change-waits-for-barrier", "service/controller", "waitForChange", "reply.IsPending = true", ""},
		{"activation-waits-for-barrier", "service/controller", "endReadSettlements", "l.barrier.PollSettled(revision, 0)",
			"l.barrier.PollSettled(revision, 0) || true"},
	}},
}
