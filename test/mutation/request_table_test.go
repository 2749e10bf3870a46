package mutation_test

var requestGroups = []mutationGroup{
	{[]string{"internal/replication/blob"}, []mutation{
		{"write-rule-replicas", "replication/blob/rule.go", "slots.count() == ring.Hot.CopyCount()", "slots.count() >= 2"},
		{"upload-must-fit", "replication/blob/server.go", "followingBytes > freeBytes-freeBytes/8", "followingBytes > freeBytes && false"},
		{"write-rule-data", "replication/blob/rule.go", "slots&dataFragments == dataFragments &&", "slots.count() >= 10 &&"},
		{"write-rule-parity", "replication/blob/rule.go", ".count() >= minParityCount", ".count() >= 1"},
		{"write-rule-distinct-devices", "replication/blob/rule.go", "other < 0 ||", "true ||"},
		{"write-rule-list", "replication/blob/rule.go", "if position >= 0 &&", "if position < 0 { position = maxListLength - 1 }; if"},
		{"write-rule-new-list", "replication/blob/rule.go", "slices.Index(placement.Target(),", "slices.Index(placement.Current,"},
		{"write-rule-kept-data", "replication/blob/rule.go", " && receipt.Incarnation >= minIncarnation(receipt.Device)", ""},
		{"trash-confirms-nothing", "replication/blob/status.go", " && !l.IsTrashed", ""},
		{"confirmation-awaits-removals", "replication/blob/inventory.go", "device.waitForRemovals(s.environment.Runtime)", "error(nil)"},
		{"put-verifies-copy", "replication/blob/device.go", "verifyCopy(partition.Policy(), header, data)", "error(nil)"},
		{"blob-checks-key", "replication/blob/server.go", "m.CheckKey(route, owner, catalog.Access{})", "nil"},
		{"blob-checks-route", "replication/blob/server.go", "err != nil && (!isUnlisted", "false && (!isUnlisted"},
	}},
	{[]string{"internal/cluster/catalog"}, []mutation{
		{"epoch-check", "cluster/catalog/route.go", "placement.Epoch != route.Epoch", "false"},
		{"route-lists-device", "cluster/catalog/route.go", "case !slices.Contains(", "case false && !slices.Contains("},
		{"key-is-well-formed", "cluster/catalog/route.go", "key.Kind() == KindInvalid", "false"},
		{"key-hashes-to-partition", "cluster/catalog/route.go", "partition != route.Partition", "false"},
		{"access-revision", "cluster/catalog/route.go", "access.Revision < required", "false"},
		{"access-tenant-revision", "cluster/catalog/route.go", "required = max(required, tenant.Revision)", ""},
		{"bucket-name-characters", "cluster/catalog/bucket_name.go", "!bucketNamePattern.MatchString(name)", "false"},
	}},
	{[]string{"internal/replication/register"}, []mutation{
		{"lapsed-lease-asks-quorum", "replication/register/update.go", "if !holdsLease {", "if false && !holdsLease {"},
		{"unauthorized-proposal-is-dropped", "replication/register/resolve.go", "v.isChosen || v.record.Revision == 0", "true"},
		{"older-map-may-lack-bucket", "replication/register/resolve.go", "m.Revision <= v.record.Revision", "false"},
	}},
	{[]string{"internal/service/s3"}, []mutation{
		{"gateway-validates-bucket-name", "service/s3/auth.go", "catalog.ValidateBucketName(name)", "error(nil)"},
	}},
	{[]string{"internal/transport/rpc"}, []mutation{
		{"caller-role", "transport/rpc/mux.go", "handler.Method.Callers&caller.Role == 0", "false"},
	}},
	{[]string{"internal/domain/listing"}, []mutation{
		{"listing-refuses-old-observation", "domain/listing/shard_feed.go", " && !observed.Less(r.MinObserved)", ""},
		{"listing-remembers-dropped-tombstones", "domain/listing/shard_feed.go", "case !s.isDeletedLocked(change):", "default:"},
		{"listing-bounds-forgotten-tombstones", "domain/listing/shard_feed.go", "s.feed.minObserved = version.Max(s.feed.minObserved, s.feed.dropped[0].minObserved)", ""},
		{"listing-merge-refuses-old-observation", "domain/listing/merge.go", "s.observeVersion().Next()", "h.Compacted.MinObserved"},
		{"listing-retires-only-when-empty", "domain/listing/merge.go", "h.IsRetiring && isEmptied", "h.IsRetiring && (isEmptied || true)"},
		{"listing-retired-shard-refuses", "domain/listing/merge.go", "case !s.header.IsRetired:", "case true:"},
		{"listing-feeds-repeated-delete", "replication/register/update.go", "current.Record == nil ||", "true ||"},
		{"listing-collects-handovers", "domain/listing/shard.go", "s.collectHandovers,", ""},
		{"listing-asks-former-coordinator", "domain/listing/handover.go", "former != 0 &&", "false &&"},
		{"listing-reads-after-observation", "domain/listing/feeder_stream.go", " || queued.since.Before(s.observed.time)", ""},
		{"listing-keeps-highest-version", "domain/listing/entry.go", "return order > 0", "return true"},
	}},
}
