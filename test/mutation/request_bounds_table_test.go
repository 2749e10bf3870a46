package mutation_test

var requestBoundGroups = []mutationGroup{
	{[]string{"internal/transport/rpc"}, []mutation{
		{"request-carries-timeout", "transport/rpc", "fillBatch", "frame.timeoutUnits = encodeTimeout(outgoing.deadline - now)", ""},
		{"abandoned-handlers-are-bounded", "transport/rpc", "hasCapacityLocked", "q.abandonedCount < abandonedLimit", "abandonedLimit > 0"},
		{"lagging-queue-is-short", "transport/rpc", "dropExpiredLocked", "q.group.recordExpiry()", ""},
		{"blocking-handlers-are-bounded", "transport/rpc", "hasCapacityLocked", "maxAbandonedCount, maxBlockingCount", "maxAbandonedCount, runningLimit"},
		{"lagging-queue-admits-no-burst", "transport/rpc", "hasCapacityLocked", "runningLimit = maxAbandonedCount\n", "\n"},
		{"lagging-queues-share-limit", "transport/rpc", "isFull", ">= maxSharedWaitingCount", ">= 1<<30"},
	}},
	{[]string{"internal/replication/register"}, []mutation{
		{"slow-device-offers-partitions", "replication/register", "offerPartitionsOfSlowDevices", "c.offerToFasterPrimary()", ""},
		{"slow-device-gets-no-offer", "replication/register", "offerToFasterPrimary", "!status.IsSlow", "status != nil"},
		{"second-primary-is-not-shed", "replication/quorum", "selectVoter", "MinUsualCount: minPrimaryCount", "MinUsualCount: 0"},
		{"avoided-primary-precedes-handoff", "replication/quorum", "selectVoter", "candidates = primaries", "candidates = voters"},
	}},
	{[]string{"internal/cluster/catalog"}, []mutation{
		{"shed-copies-keep-zone-limit", "cluster/catalog", "SelectPositions", "s.AvoidedRank-1, s.StoresCopies", "s.AvoidedRank-1, false"},
	}},
	{[]string{"internal/base/loadsignal"}, []mutation{
		{"slowness-is-relative", "base/loadsignal", "computeThreshold", "slowFactor*c.reference", "0"},
		{"reference-follows-general-slowdown", "base/loadsignal", "computeReference", "d.recent[len(d.recent)/2]", "0"},
		{"marginal-delay-keeps-no-level", "base/loadsignal", "update", "elapsed /= marginalTimeDivisor", "elapsed = 0"},
		{"relapse-doubles-hold-time", "base/loadsignal", "raiseLevel", "2*c.holdTime", "c.holdTime"},
		{"shedding-gateway-needs-alternatives", "base/loadsignal", "updateShedding", "promptCount >= alternativeCount*slowCount", "promptCount+slowCount > 0"},
	}},
	{[]string{"internal/service/s3/admission"}, []mutation{
		{"late-results-start-refusals", "service/s3/admission", "finishClaim", "s.recordLatency(entry, now)", ""},
	}},
	{[]string{"internal/service/daemon"}, []mutation{
		{"slow-holder-limits-retry-delay", "service/daemon", "limitDelayAfterTimeout", "min(entry.retryCount, maxSlowRetryCount)", "entry.retryCount + 0"},
	}},
	{[]string{"internal/cluster/ratelimit"}, []mutation{
		{"bandwidth-debt-is-bounded", "cluster/ratelimit", "reserveBytes", "!runtime.Now().Before(opensAt)", "true"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"unavailable-deletions-end", "domain/object", "DeleteMany", "hasFailed.Store(true)", ""},
	}},
	{[]string{"internal/service/s3"}, []mutation{
		{"bulk-deletes-are-admitted", "service/s3", "runDeletions", "len(deletions) > 1", "false"},
		{"usage-is-current-at-end-of-body", "service/s3", "compareUsage", "time.Now()", "q.target.request.startedAt"},
		{"only-fetched-usage-refuses", "service/s3", "compareUsage", "_, usage, err =", "usage, _, err ="},
		{"usage-wait-ends-with-client", "service/s3", "waitForUsage", "err = checkClient()", ""},
		{"pacing-is-no-silence", "service/s3", "waitForBandwidth", "defer r.exchange.RecordServerDelay()", ""},
		{"completion-has-no-error-in-200", "service/s3", "runCompletion", "err != nil && r.isKeptAlive", "false"},
	}},
}

func init() { groups = append(groups, requestBoundGroups...) }
