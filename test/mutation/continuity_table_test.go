package mutation_test

var continuityGroups = []mutationGroup{
	{packages: []string{"internal/replication/register/rules", "internal/replication/register"}, mutations: []mutation{
		{"recovery-needs-trusted-quorum", "replication/register", "evaluateRecovery", "rules.VoterUnverified", "rules.VoterTrusted"},
		{"recovery-awaits-next-list", "replication/register/rules", "EvaluateRecovery", ", placement.Next}", "}"},
		{"recovery-awaits-removed-device", "replication/register", "getAbsentCondition",
			"entry.IsDeclaredLost", "entry.IsDeclaredLost || entry.IsOut"},
		{"declaration-ends-wait", "replication/register", "getAbsentCondition", "entry.IsDeclaredLost || ", ""},
		{"crash-needs-no-operator", "replication/register", "mayBeDiskImage", " && !status.IsCurrent", ""},
		{"disk-is-current-after-all-recoveries", "replication/register", "recordRecoveredDevices",
			" && len(d.listReplicas(isRecovering)) == 0", ""},
		{"recovery-makes-disk-current", "replication/register", "runRecovery", "s.recordRecoveredDevices()", ""},
	}},
	{packages: []string{"internal/replication/continuity"}, mutations: []mutation{
		{"older-disk-voids-position", "replication/continuity", "ObserveSequence", "sequence < p.sequence", "false"},
		{"position-names-incarnation", "replication/continuity", "RecordStart", "start.Found == p.incarnation", "p.incarnation != 0"},
		{"loss-overrides-position", "replication/continuity", "RecordStart", "case start.HasLostData:", "case false:"},
		{"recovery-names-incarnation", "replication/continuity", "RecordRecovery", "p.incarnation == incarnation", "true"},
		{"failed-store-removes-position", "replication/continuity", "updatePosition", ", e.memory.Remove()", ""},
	}},
	{packages: []string{"internal/base/hostmemory"}, mutations: []mutation{
		{"memory-record-has-one-writer", "base/hostmemory", "openLockedFile", "syscall.LOCK_EX", "syscall.LOCK_SH"},
		{"open-memory-record-stays", "base/hostmemory", "RemoveRecords", "lockErr == nil", "lockErr == nil || os.Remove(path) != nil"},
		{"memory-directory-is-exclusive", "base/hostmemory", "OpenDirectory", "checkExclusiveAccess(path), ", ""},
	}},
	{packages: []string{"internal/service/node"}, mutations: []mutation{
		{"node-records-position", "service/node", "openEntry", " ObserveSequence: evidence.ObserveSequence,", ""},
		{"stop-of-image-is-not-current", "service/node", "MakeStopBatch", "disk.Continuity.IsCurrent()", "true"},
		{"current-stop-names-incarnation", "service/node", "readDisk", "current == incarnation", "current != 0"},
		{"declared-device-does-not-resume", "service/node", "resumeDisk", "isDeclaredLost(s.environment.Maps.Current(), closed.Device)", "false"},
	}},
	{packages: []string{"test/simulation"}, mutations: []mutation{
		{"restore-may-discard-unclean-start", "replication/register", "mayBeDiskImage", "m.GetRestoreEpoch() > 0", "false"},
		{"restore-voids-earlier-stop", "service/node", "obtainIncarnations", "&& !isRestored", "&& (true || !isRestored)"},
		{"stop-stores-restore-epoch", "service/node", "MakeStopBatch", "restoreEpoch != nil", "false"},
	}},
}
