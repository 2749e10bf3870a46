package mutation_test

const versionTablePackage = "replication/register/versiontable"

var versionTableGroups = []mutationGroup{
	{[]string{"./internal/" + versionTablePackage}, []mutation{
		{"table-hides-changing-fingerprint", versionTablePackage, "FindVersion", " || t.changeCounts[fingerprint] > 0", ""},
		{"table-hides-colliding-fingerprint", versionTablePackage, "FindVersion", "len(found) == 1", "len(found) >= 1"},
		{"table-counts-overlapping-changes", versionTablePackage, "endChangesLocked", "count > 1", "count > 2"},
		{"table-replays-changes-of-scan", versionTablePackage, "Finish", "set.applyChanges(b.changes)", ""},
		{"table-keeps-high-sequence-bits", versionTablePackage, "encodeEntry", "v.Sequence >> 32 << 32", "0"},
		{"table-splits-between-fingerprints", versionTablePackage, "insertEntry",
			"skipFingerprint(entries, len(entries)/2, entries[len(entries)/2].fingerprint)", "len(entries) / 2"},
		{"table-has-memory-limit", versionTablePackage, "chargePoolLocked", "growthBytes > 0", "false"},
	}},
	{[]string{"./internal/replication/register"}, []mutation{
		{"table-follows-commits", "replication/register", "finishCommit", "r.table.FinishChanges(", "r.table.CancelChanges("},
		{"table-knows-queued-commits", "replication/register", "commitLocked", "r.table.BeginChanges(batch.tableChanges)", ""},
		{"table-forgets-refused-commits", "replication/register", "commitLocked", "r.table.CancelChanges(batch.tableChanges)", ""},
		{"table-follows-removals", "replication/register", "removeRecordLocked", "&Entry{Key: key}, held", "&Entry{Key: key}, version.Version{}"},
		{"table-of-stored-replica-needs-scan", "replication/register", "getReplica", "d.hasAllReplicas.Load()", "true"},
		{"table-scan-reads-all-pages", "replication/register", "buildTable", "catalog.Key(key), true", "catalog.Key(key), false"},
		{"table-of-offline-device-is-unused", "replication/register", "findTableVersion", " && r.device.Store.IsOnline()", ""},
	}},
}
