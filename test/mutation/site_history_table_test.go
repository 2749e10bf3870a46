package mutation_test

var siteHistoryGroups = []mutationGroup{
	{[]string{"test/simulation"}, []mutation{
		{"primary-ignores-mirrored-expiry", "domain/object", "IgnoresDeletion", "deletion.IsExpiry && ", "false && "},
		{"expiry-after-missed-write-applies", "domain/object", "IgnoresDeletion", "expiredWrite != 0", "false"},
		{"declined-marker-is-removed", "domain/object", "declineMarker", "request.Mirror.DeclinedID = marker.ID", ""},
		{"version-lies-above-local-expiry", "domain/object", "findGap", "isLocal && !stored.IsExpiryMarker() && k", "isLocal && k"},
		{"replica-fetches-its-expired-versions", "domain/object", "PlanVersionWithMetadata", "hasExpired && h.bucket.Import.IsReplica()", "false"},
		{"primary-fetches-expired-current-version", "domain/object", "planExpiredVersion", "UndoesExpiry = isReturning", "UndoesExpiry = false"},
		{"unedited-expired-version-has-source-tags", "domain/object", "planExpiredVersion", "isEditedHere && !areTagsUnknown", "!areTagsUnknown"},
		{"unknown-tags-block-undone-expiry", "domain/object", "planExpiredVersion", "isReturning && areTagsUnknown || ", ""},
		{"expiry-by-other-tags-is-a-conflict", "domain/object", "planExpiredVersion", "&& k.mayExpireByTags()", "&& false"},
		{"undone-expiry-checks-tags", "domain/object", "planExpiredVersion", "history[index], tags,", "history[index], tags[:0],"},
		{"returned-tags-count-as-edited", "domain/object", "PutVersion", "= true, machine.EditedTags", "= false, 0"},
		{"concurrent-tag-edits-are-a-conflict", "domain/object", "selectPrimaryMerge", " && source.HasConfirmedTags", ""},
		{"marker-of-other-tags-is-a-conflict", "domain/object", "selectPrimaryMerge", "k.isHiddenByUnreplicatedExpiry(stored)", "false"},
		{"tag-conflict-stays-queued", "domain/object", "UpdateVersion", "cmp.Or(err, conflict)", "cmp.Or(err, map[bool]error{false: conflict}[true])"},
		{"lock-edit-is-no-tag-edit", "domain/object/machine", "notePendingEdit", "!edit.ReplacesTags", "false"},
		{"failing-key-is-sampled", "domain/importer", "shouldCopy", "failureCount < sampleSize", "failureCount >= 0"},
		{"base-protocol-deletion-waits-for-no-later-one", "domain/importer", "checkDeletion", " || d.isInQueueOrder", ""},
		{"trash-proves-earlier-expiry", "domain/object", "interpretMark", "value.ClassifyExpiries(trash)", "_ = trash"},
		{"unknown-removal-is-a-conflict", "domain/object/machine", "MayHaveExpiredBefore", "entry != nil && ", "false && "},
		{"backfill-repeats-expiry-as-expiry", "domain/importer", "fetchDeletions", ", IsExpiry: deleted.IsExpiry", ""},
		{"expired-write-blocks-adoption", "domain/object", "hasExpiredUnreplicatedWrite", "write.IsLocal && ", "false && "},
		{"marker-outlasts-deleted-version", "domain/object", "CheckDeletionOrder", "count > 1", "false"},
		{"mark-is-void-under-another-link", "domain/object/machine", "DropVoidMark", "mark.MarkID != link.MarkID", "false"},
		{"replica-can-undo-expiry", "domain/object/machine", "recordImportedMarkerOrigin", "u.addToTrash(entry)", ""},
		{"undone-marker-stays-removed", "domain/object/machine", "noteRestore", "mark.addRemoved(marker)", "_ = marker"},
		{"restore-skips-mirrored-delete", "domain/object/machine", "planBelow", "!p.UndoesMirroredDeletes", "false"},
		{"restore-skips-earlier-copy", "domain/object/machine", "noteImportedVersion", "condition.TrashedTimestamp != 0", "false"},
		{"restore-doubles-no-version", "domain/object/machine", "planBelow", "case isOutdated[index]:", "case isOutdated[index] && false:"},
		{"restore-skips-unordered-trash", "domain/object/machine", "planBelow", " || p.Link.IsTrashUnordered(version.TrashedAt)", ""},
		{"restored-version-has-failed", "domain/object/machine", "appendVersion", "p.Link != nil", "false"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"mirrored-delete-checks-permit", "domain/object/machine", "mirrorDeletion", "u.checkPermit(*mirror.Permit)", "error(nil)"},
		{"own-folded-deletion-is-a-conflict", "domain/object/machine", "addRemoved", "!oldest.IsMirrored", "false"},
		{"unread-marker-respects-folded-deletions", "domain/object/machine", "CheckImport", " && !version.IsDeleteMarker", ""},
		{"insertion-needs-read-pages", "domain/object/machine", "promoteNewerVersions", "version.Timestamp >= u.command.Put.Import.UnreadFrom", "false"},
		{"delete-outweighs-unknown-removal", "domain/object/machine", "noteAbsentDeletion", " && earlier.Cause == removedByClient", ""},
	}},
	{[]string{"internal/domain/object/machine"}, []mutation{
		{"deleted-earlier-expiry-stays-unknown", "domain/object/machine", "ClassifyExpiries", " && !mayBeDeleted", ""},
		{"only-primary-proves-expiry", "domain/object/machine", "ExplainAbsence", " && link.IsPrimary", ""},
	}},
}

func init() { groups = append(groups, siteHistoryGroups...) }
