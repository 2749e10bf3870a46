package mutation_test

var requestGroups = []mutationGroup{
	{[]string{"internal/blob"}, []mutation{
		{"write-rule-replicas", "blob/rule.go", "slots.count() == ring.Hot.CopyCount()", "slots.count() >= 2"},
		{"write-rule-data", "blob/rule.go", "slots&dataFragments == dataFragments &&", "slots.count() >= 10 &&"},
		{"write-rule-parity", "blob/rule.go", ".count() >= minParityCount", ".count() >= 1"},
		{"write-rule-distinct-devices", "blob/rule.go", "other < 0 ||", "true ||"},
		{"write-rule-list", "blob/rule.go", "if position >= 0 &&", "if position < 0 { position = maxListLength - 1 }; if"},
		{"write-rule-new-list", "blob/rule.go", "slices.Index(placement.Target(),", "slices.Index(placement.Current,"},
		{"write-rule-kept-data", "blob/rule.go", " && receipt.Incarnation >= minIncarnation(receipt.Device)", ""},
		{"trash-confirms-nothing", "blob/status.go", " && !l.IsTrashed", ""},
		{"confirmation-awaits-removals", "blob/inventory.go", "device.waitForRemovals(s.environment.Runtime)", "error(nil)"},
		{"put-verifies-copy", "blob/server.go", "verifyCopy(request.Route.Partition.Policy(), &request.Header, request.Data)", "error(nil)"},
		{"blob-checks-key", "blob/server.go", "m.CheckKey(route, owner, catalog.Access{})", "nil"},
		{"blob-checks-route", "blob/server.go", "err != nil && (!isUnlisted", "false && (!isUnlisted"},
	}},
	{[]string{"internal/catalog"}, []mutation{
		{"epoch-check", "catalog/route.go", "placement.Epoch != route.Epoch", "false"},
		{"route-lists-device", "catalog/route.go", "case !slices.Contains(", "case false && !slices.Contains("},
		{"key-is-well-formed", "catalog/route.go", "key.Kind() == KindInvalid", "false"},
		{"key-hashes-to-partition", "catalog/route.go", "partition != route.Partition", "false"},
		{"access-revision", "catalog/route.go", "access.Revision < required", "false"},
		{"access-tenant-revision", "catalog/route.go", "required = max(required, tenant.Revision)", ""},
		{"bucket-name-characters", "catalog/bucket_name.go", "!bucketNamePattern.MatchString(name)", "false"},
	}},
	{[]string{"internal/register"}, []mutation{
		{"lapsed-lease-asks-quorum", "register/update.go", "if !holdsLease {", "if false && !holdsLease {"},
		{"unauthorized-proposal-is-dropped", "register/resolve.go", "v.isChosen || v.record.Revision == 0", "true"},
		{"older-map-may-lack-bucket", "register/resolve.go", "m.Revision <= v.record.Revision", "false"},
	}},
	{[]string{"internal/s3"}, []mutation{
		{"gateway-validates-bucket-name", "s3/auth.go", "catalog.ValidateBucketName(name)", "error(nil)"},
	}},
	{[]string{"internal/rpc"}, []mutation{
		{"caller-role", "rpc/mux.go", "handler.Method.Callers&caller.Role == 0", "false"},
	}},
	{[]string{"internal/listing"}, []mutation{
		{"listing-refuses-old-observation", "listing/shard_feed.go", " && !observed.Less(r.MinObserved)", ""},
		{"listing-remembers-dropped-tombstones", "listing/shard_feed.go", "case !s.isDeletedLocked(change):", "default:"},
		{"listing-bounds-forgotten-tombstones", "listing/shard_feed.go", "s.feed.minObserved = version.Max(s.feed.minObserved, s.feed.dropped[0].minObserved)", ""},
		{"listing-merge-refuses-old-observation", "listing/merge.go", "s.observeVersion().Next()", "h.Checkpoint.MinObserved"},
		{"listing-retires-only-when-empty", "listing/merge.go", "h.IsRetiring && isEmptied", "h.IsRetiring && (isEmptied || true)"},
		{"listing-retired-shard-refuses", "listing/merge.go", "case !s.header.IsRetired:", "case true:"},
		{"listing-feeds-repeated-delete", "register/update.go", "current.Record == nil ||", "true ||"},
		{"listing-collects-handovers", "listing/shard.go", "s.collectHandovers,", ""},
		{"listing-reads-after-observation", "listing/feeder_stream.go", " || queued.since.Before(s.observed.time)", ""},
		{"listing-keeps-highest-version", "listing/entry.go", "return order > 0", "return true"},
	}},
}
