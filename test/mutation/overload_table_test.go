package mutation_test

var overloadGroups = []mutationGroup{
	{[]string{"internal/replication/quorum"}, []mutation{
		{"overload-bounds-hedges", "replication/quorum", "tryCharge", "b.debt.Load() >= limit", "false"},
		{"overload-charges-blob-source", "replication/quorum", "awaitsBlob", "r.BlobSource != 0", "false"},
		{"overload-replaces-overdue-request", "replication/quorum", "admitHedge",
			"age >= max(overdueFactor*f.hedgeDelay, minOverdueTime)", "false"},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"overload-cancels-replaced-read", "replication/blob", "fetchBlocks", "r.cancelUnansweredReads()", ""},
		{"overload-keeps-repair-priority", "replication/blob", "fetchCopies", "priority: priority,", ""},
		{"overload-bounds-repair-reads", "replication/blob", "countCopyRead", "> maxCount", "< 0"},
	}},
	{[]string{"internal/storage"}, []mutation{
		{"overload-cancellation-is-no-damage", "storage", "wrapBlobReadError", "errors.Is(err, errReadCancelled)", "false"},
	}},
	{[]string{"internal/domain/listing"}, []mutation{
		{"arriving-primary-hands-back", "replication/register", "takeOverForClients", "c.startEarlyHandBack()", "_ = c"},
		{"silent-shard-is-not-overloaded", "domain/listing", "expireClientsLocked", "now.Sub(s.silentSince) >= feedTimeout", "false"},
		{"listing-wait-ends-before-timeout", "domain/listing", "expireClientsLocked", "maxDeadlineExtension)", "time.Hour)"},
	}},
	{packages: []string{"internal/service/s3/admission"}, mutations: []mutation{
		{"stall-is-no-overload", "service/s3/admission", "isBacklogTransient", "return isStalled || ", "return isStalled && "},
		{"slow-nodes-bound-wait", "service/s3/admission", "decideRefusal", "sinceRefusal <= contentionTimeout", "false"},
		{"overdue-claim-is-refused", "service/s3/admission", "decideOverdueClaim", "now.Sub(s.refusedAt) <= contentionTimeout", "false"},
	}},
}
