package mutation_test

var siteHistoryGroups = []mutationGroup{
	{[]string{"test/simulation"}, []mutation{
		{"primary-ignores-mirrored-expiry", "domain/object", "IgnoresDeletion", "deletion.IsExpiry && ", "false && "},
		{"expiry-after-missed-write-applies", "domain/object", "IgnoresDeletion", "expiredWrite != 0", "false"},
		{"declined-marker-is-removed", "domain/object", "declineMarker", "request.Mirror.DeclinedID = marker.ID", ""},
		{"version-lies-above-local-expiry", "domain/object", "findGap", "isLocal && !stored.IsExpiryMarker() && k", "isLocal && k"},
		{"replica-fetches-its-expired-versions", "domain/object", "PlanVersion", "h.bucket.Import.IsReplica() || ", ""},
		{"primary-fetches-expired-current-version", "domain/object", "isExpiryInvalid", "h.configuration.Link == nil", "h != nil"},
		{"unedited-expired-version-has-source-tags", "domain/object", "selectReturningTags", "trashed != nil && ", "trashed != nil || false && "},
		{"unknown-tags-block-undone-expiry", "domain/object", "checkUndoneExpiry", "pending.trashed == nil && ", "false && "},
		{"lock-edit-is-no-tag-edit", "domain/object/machine", "notePendingEdit", "!edit.ReplacesTags", "false"},
		{"later-message-waits-for-version", "domain/importer", "sendKeys", "isWaiting[message[0].Name]", "false"},
		{"later-message-counts-as-overtaking", "domain/importer", "applyKeyChanges", "changes.LaterChangeCount > 0 || ", ""},
		{"expired-write-blocks-adoption", "domain/object", "hasExpiredUnreplicatedWrite", "write.IsLocal && ", "false && "},
		{"marker-outlasts-deleted-version", "domain/object", "CheckDeletionOrder", "count > 1", "false"},
		{"mark-is-void-under-another-link", "domain/object/machine", "DropVoidMark", "mark.MarkID != link.MarkID", "false"},
		{"replica-can-undo-expiry", "domain/object/machine", "recordImportedMarkerOrigin", "u.addToTrash(entry)", ""},
		{"undone-marker-stays-removed", "domain/object/machine", "noteRestore", "mark.addRemoved(marker)", "_ = marker"},
		{"restore-skips-mirrored-delete", "domain/object/machine", "planBelow", "!p.UndoesMirroredDeletes", "false"},
		{"restore-skips-earlier-copy", "domain/object/machine", "noteImportedVersion", "condition.TrashedTimestamp != 0", "false"},
		{"restore-doubles-no-version", "domain/object/machine", "planBelow", "case isOutdated[index]:", "case isOutdated[index] && false:"},
		{"restored-version-has-failed", "domain/object/machine", "appendVersion", "p.Link != nil", "false"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"mirrored-delete-checks-permit", "domain/object/machine", "mirrorDeletion", "u.checkPermit(*mirror.Permit)", "error(nil)"},
	}},
}

func init() { groups = append(groups, siteHistoryGroups...) }
