package mutation_test

// storageClassGroups holds the rules that keep an anchor as long as its references, and replicas until their fragments are verified.
// It also holds those that keep each ring on the devices of its class.
var storageClassGroups = []mutationGroup{
	{[]string{"internal/domain/object"}, []mutation{
		{"node-reveals-cold-ring", "replication/blob", "handleConfirmNoColdRing", "m.HasRing(ring.Cold)", "m.HasRing(ring.Cold) && false"},
		{"part-fetches-cold-ring", "domain/object", "readUploadForPart", "h.blobs.WaitForColdRing(h.key)", ""},
		{"completion-fetches-cold-ring", "replication/blob", "refreshBothRings", "c.WaitForColdRing(set.Owner)", ""},
	}},
	{[]string{"internal/domain/removal"}, []mutation{
		{"anchor-release-needs-garbage", "domain/removal", "releaseAnchors", "i.selectCandidates(findingRemove)", "i.candidates"},
		{"lost-anchor-keeps-fragments", "domain/object", "ListRetainedBlobs", "case isReferenced:", "case isReferenced && false:"},
		{"lost-anchor-is-surveyed", "domain/repair", "addLostAnchors", "!isLive {", "!isLive && false {"},
		{"lost-anchor-is-repaired", "domain/repair", "listReferences", "== catalog.KindAnchor", "== catalog.KindIndex"},
		{"transition-needs-all-fragments", "domain/removal", "checkAllFragmentsExist", "!status.IsFullyRedundant()", "false"},
		{"transition-repeats-inventory", "domain/removal", "commitTransitions", "if errs[index] != nil {", "if false {"},
		{"transition-inventory-lapses", "domain/removal", "checkInventoryIsRecent", "now.After(deadline)", "false"},
		{"transition-reads-fragments", "domain/removal", "PrepareTransition", "Verify: true", "Verify: false"},
		{"transition-waits-for-moves", "domain/removal", "commitTransitions", "r.checkPartitionsAreStable(keys...) != nil", "keys == nil"},
		{"transition-obeys-fence", "domain/object", "CommitTransition", "write.Origin = t.origin", ""},
		{"transition-needs-rule", "domain/object/machine", "locateTransitionSource", "dueClass < request.Class", "dueClass > request.Class"},
		{"failed-transition-returns-to-backlog", "domain/candidates", "finishAttempt", "if !t.isObsolete {", "if false {"},
		{"transition-counts-full-devices", "replication/blob", "CheckFragmentSpace", "case usableCount >= ring.Cold.CopyCount():", "case true:"},
		{"transition-without-space-is-discarded", "domain/candidates", "finishAttempt", " && !lacksSpace", ""},
		{"unknown-transition-keeps-copies", "domain/object", "AbandonTransition", "t.mayHaveCommitted || ", ""},
		{"failed-fragments-have-no-retention", "domain/removal", "classifyCandidates", "cache.IsAbandoned(c.Owner)", "false"},
		{"key-log-includes-anchors", "domain/removal", "matchesKey", "key.ObjectKey() == q.Key", "false"},
		{"refused-scan-finds-transitions", "domain/candidates", "startPass", "err == nil && configuration", "err != nil && configuration"},
		{"truncated-plan-is-revisited", "domain/object", "MayBeTruncated", "len(removals) >= maxPlannedVersionCount", "false"},
		{"inspection-follows-transition", "domain/repair", "dropRetiredBlobs", "i.hasTransitionedVersion(inspected, entry)", "false"},
		{"inspection-checks-cold-epoch", "domain/repair", "checkPlacementsAreCurrent", "status.Ref.IsAnchored", "status == nil"},
		{"both-rings-confirm-at-once", "replication/blob", "refreshBothRings", "len(sets), len(sets)", "0, 1"},
		{"fenced-upload-is-copied", "domain/object", "sendStreamedCommand", "copyCount < maxFencedCopyCount", "false"},
		{"read-follows-transition", "domain/object", "readSegment", "d.section.followTransition()", "false"},
		{"buffered-read-follows-transition", "domain/object", "writeStoredBytes", "s.followTransition()", "false"},
		{"anchored-blobs-are-repaired", "domain/repair", "selectLiveObjects", "i.followsAnchors && ", ""},
	}},
	{[]string{"internal/service/controller/scheduler"}, []mutation{
		{"ring-uses-only-its-class", "cluster/catalog", "AdmitsClass", "limit == class", "limit != class"},
		{"scheduler-filters-by-class", "service/controller/scheduler", "listMembers", "m.IsAssignable(policy, device)", "device.IsAssignable()"},
		{"class-needs-enough-nodes", "service/controller/state", "checkNodeCount", " && e.Settings.AdmitsClass(policy, device.Class)", ""},
		{"max-out-counts-own-class", "service/controller/state", "listSuspendedPolicies", " && e.Settings.AdmitsClass(policy, device.Class)", ""},
		{"replacement-inherits-class", "service/controller/state", "addDeviceToNode", "e.removedClasses[node.ID]", `""`},
	}},
	{[]string{"internal/service/admin"}, []mutation{
		{"cold-classes-use-cold-space", "service/admin", "computeStoredBytes", " + usage.Hot.ColdClassByteCount", ""},
		{"shared-devices-hold-both-rings", "service/admin", "checkRingSpace", "checkSharedSpace(policies, nodes, storedBytes)", "nil"},
		{"moved-copies-stay-in-trash", "service/admin", "checkSpaceWithTrash", "space.UsedBytes+incomingBytes >", "incomingBytes >"},
		{"class-needs-nodes-that-are-not-out", "service/admin", "checkRingsCanMove", "losesMember = true", "losesMember = false"},
	}},
}
