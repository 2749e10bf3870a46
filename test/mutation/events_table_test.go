package mutation_test

var eventGroups = []mutationGroup{
	{[]string{"test/simulation"}, []mutation{
		{"record-repeats-its-outbox", "domain/object/machine", "attachOutbox", "u.input.Current.Value", "nil"},
		{"shared-proposal-has-distinct-sequencers", "domain/event", "AppendChange", "index++", "index += 0"},
		{"outbox-stays-until-fed", "replication/register", "getTrimmedContents", " && !c.getFedThrough().Less(contents.Version)", ""},
		{"fed-outbox-is-trimmed", "domain/stream", "TrimOutbox", "if isFed {", "if false {"},
		{"checkpoint-waits-for-events", "domain/stream", "WaitUntilTargetFed", "return isQueued,", "return isQueued || true,"},
		{"dropped-events-are-fed-again", "domain/stream", "publishOutbox", "hasDropped = true", "hasDropped = false"},
		{"new-coordinator-feeds-events", "domain/stream", "ReadBatch", "err == nil &&", "false &&"},
		{"events-outlive-their-bucket", "domain/listing", "discardChangesLocked", "len(m.Targets) > 0", "false"},
		{"failed-append-is-repeated", "domain/stream", "runSender", "continue", ""},
		{"head-waits-for-consumer", "domain/stream", "deliverWindow", "return len(group) > 0", "return false"},
		{"discarded-events-extend-gap", "domain/stream", "advanceHead", "if isDiscarded {", "if false {"},
		{"delivered-events-are-no-backlog", "domain/stream", "discardFromWindow", "d.current == nil ||", "d.current == nil || true ||"},
		{"window-discards-extend-gap", "domain/stream", "discardFromWindow", "if len(discarded) > 0 {", "if false {"},
		{"full-queue-frees-checkpoints", "domain/stream", "commitSegments", "q.runtime.Now().Sub(q.fullSince) >= spaceTimeout", "false"},
		{"rebuild-extends-gap", "domain/stream", "countRebuilds", "order.IsFinished", "false"},
		{"backlog-needs-permitted-tenant", "domain/stream", "loadWindow", " && target.PermitsTenant(bucket.Tenant)", ""},
		{"idle-backlog-is-supervised", "domain/stream", "Supervise", "len(m.Targets) == 0", "true"},
		{"queue-tombstones-get-permits", "service/controller/state", "checkRemoval", "removal.Bucket == catalog.QueueBucket", "false"},
		{"target-needs-gate", "service/controller/state", "checkTarget", "!t.current.ClusterVersion.Permits(rpc.GateEvents)", "false"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"rotation-keeps-replaced-target", "service/controller/state", "adoptSealedTargets", " && target.Credential.ID == sealed.Credential.ID", ""},
		{"daemon-gets-no-target-credential", "cluster/catalog", "omitCredentials", "target.WithCredential(nil)", "target"},
	}},
	{[]string{"internal/service/notification"}, []mutation{
		{"webhook-follows-no-redirect", "service/notification", "newWebhook", "http.ErrUseLastResponse", "nil"},
		{"sequencer-has-bucket-prefix", "service/notification", "makeRecord", "if bucket.HasSequencerPrefix {", "if false {"},
		{"webhook-needs-success", "service/notification", "postMessage", "response.StatusCode/100 != 2", "false"},
		{"jetstream-needs-acknowledgment", "service/notification", "publishMessages", "case err = <-futures", "case <-futures"},
		{"gap-omits-foreign-buckets", "service/notification", "encodeGap", "target.PermitsTenant(bucket.Tenant)", "true"},
	}},
	{[]string{"internal/service/s3"}, []mutation{
		{"rule-needs-permitted-tenant", "service/s3", "bindTargets", "!target.PermitsTenant(tenant)", "target == nil"},
	}},
}
