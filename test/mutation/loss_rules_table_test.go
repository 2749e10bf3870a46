package mutation_test

var lossRuleGroups = []mutationGroup{
	{[]string{"test/simulation"}, []mutation{
		{"adoption-stops-below-expired-write", "domain/object", "PlanVersionWithMetadata", "isPrimary && !gap.hasUnreplicatedWrite || ", ""},
		{"adoption-stops-at-two-expired-writes", "domain/object", "CheckMissedWrite", "k.hasOnlyExpiredUnreplicatedWrites()", "false"},
		{"retagged-trash-is-a-conflict", "domain/object", "CheckRetaggedExpiries", "k.checkRetaggedTrash(digests)", "k.checkRetaggedTrash(nil)"},
		{"activation-stores-recovery-epoch", "service/node", "RecordEvidence", "recoveryEpoch == r.recoveryEpoch", "r.revision > 0"},
		{"undelete-starts-at-since", "domain/object/machine", "planBelow", " && version.TrashedAt >= p.Scope.Since", ""},
		{"undelete-needs-id-of-replaced-version", "domain/object/machine", "planTrash", "!isLimited || ", "!isLimited || true || "},
		{"undelete-respects-missed-write", "domain/object/machine", "planTrash", "mayBeCurrent && !hasMissedSuccessor", "mayBeCurrent"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"completed-removal-leaves-retention-pending", "domain/object/machine", "Postpone", "= pendingRetention", "= 0"},
		{"completed-removal-keeps-trashed-at", "domain/object/machine", "Postpone", "} else {", "}\n\t{"},
		{"restarted-retention-keeps-trash", "domain/object/machine", "DropExpiredTrash", " || v.TrashRetainedSince > cutoff", ""},
	}},
	{[]string{"internal/cluster/catalog"}, []mutation{
		{"access-covers-source-bucket", "cluster/catalog", "CheckKey", "access.SourceBucket != 0", "false"},
	}},
	{[]string{"internal/service/s3"}, []mutation{
		{"copy-names-source-bucket", "service/s3", "Authorize", "granted.SourceBucket = a.copySource.reader.bucket.ID", ""},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"token-list-needs-leader", "service/controller", "serveCredentials",
			"err != nil {\n\t\t\treturn nil, err\n\t\t}\n\t\tserver.Tokens.RevokeBy", "false {\n\t\t\treturn nil, err\n\t\t}\n\t\tserver.Tokens.RevokeBy"},
		{"token-revocation-needs-leader", "service/controller", "serveCredentials",
			"err != nil {\n\t\t\treturn nil, err\n\t\t}\n\t\tc.logger.Info(\"join token rev", "false {\n\t\t\treturn nil, err\n\t\t}\n\t\tc.logger.Info(\"join token rev"},
	}},
	{[]string{"internal/replication/register"}, []mutation{
		{"rebuild-waits-for-every-absent-device", "replication/register", "listPossibleHolders", "case !device.IsRemoved:",
			"case isPlacementLost(m, placement, statuses) && !device.IsRemoved:"},
	}},
	{[]string{"internal/service/node"}, []mutation{
		{"disk-refuses-skipped-recovery", "service/node", "checkRecoveryEpoch", " || m.IsEpochSkipped(seen)", ""},
		{"acceptance-covers-one-restore", "service/node", "checkRecoveryEpoch", "m.Lineage.Revision <= accepted", "0 < accepted"},
	}},
}
