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
		{"table-needs-whole-scan", "replication/register", "buildTable", "if err != nil {", "if false && err != nil {"},
		{"table-of-offline-device-is-unused", "replication/register", "findTableVersion", " && r.device.Store.IsOnline()", ""},
		{"omission-needs-version-6", "replication/register", "mayOmitRecords", "rpc.GateVersion6", "rpc.Gate(0)"},
		{"omitted-vote-has-its-version", "replication/register", "readForProbe", "heldRecord{Version: held, IsOmitted: !held.IsZero()}",
			"heldRecord{}"},
		{"omission-needs-known-version", "replication/register", "readForProbe", "if !isKnown {", "if !isKnown && false {"},
		{"omitted-winner-needs-its-record", "replication/register", "evaluateKey", "view{omittedBy: replies[winnerIndex].Device}",
			"view{isChosen: true}"},
		{"fetched-record-has-omitted-version", "replication/register", "fetchOmittedRecords", "held.Version == vote.Records[index].Version", "true"},
		{"sent-predecessor-needs-version-6", "replication/register", "setPredecessor", "rpc.GateVersion6", "rpc.Gate(0)"},
		{"sent-predecessor-matches-table", "replication/register", "readReplacedLocked", " && r.isInTable(p.Key, held.Version)", ""},
		{"sent-predecessor-keeps-history", "replication/register", "readReplacedLocked", "held.Encoded = p.PredecessorRecord", ""},
		{"removal-matches-table", "replication/register", "confirmVersionLocked", "r.isInTable(key, expected)", "true"},
	}},
}
