# A failback chose between two sites' tags without a finding

**Found by** model testers, and by the model that had made the earlier fixes of tags.

**Symptom.** If both sites had retagged a version, or the new primary had edited over 16 versions of the key, its tags replaced the old site's. An expiry by them stood. The command exited with 0.

**Cause.** The adopting primary knew only its own unconfirmed edits. It could not tell the old site's edit from an outdated copy of its own tags, so it had to guess.

**Fix.** GET and HEAD state whether the other site has confirmed a version's tags. Tags change only if the records prove that one site alone has acted on them. Any other difference is a conflict, in the comparison, the run and the queue,
and the locks still merge. An expiry counts as acting on the tags unless the bucket has rules and none filters by tags. The plan of an expired version reads the source's tags once, which replaces two checks that each had half of them.
A former primary acknowledges the keys that it has confirmed as the replica, so an accepted conflict leaves no pending edit.

**Failed attempts.** Five earlier patches each chose a winner for one more case: [adoption](adoption-of-tags.md), [outdated tags](expiry-by-outdated-tags.md), [the trash](expiry-by-tags-that-left-the-trash.md),
[lock edits](lock-edit-is-no-tag-edit.md) and [undone expiries](undone-expiry-needs-the-tags.md).

**Cost.** More failbacks need an operator. A link from before cluster version 5 has no record of edits, so each differing version that both sites may have written or edited is a conflict.
An adoption reads the metadata of each version that the new primary has expired. `TestSimulationWithReplication` now accepts this one conflict in its failback, as an operator would.

**Test.** `TestFailbackReportsTagsThatBothSitesHaveEdited`, `TestFailbackReportsTagsAfterManyEditsOfOtherVersions`, `TestFailbackReportsExpiredVersionThatBothSitesHaveRetagged`,
`TestFailbackReportsRetaggedVersionThatHasExpiredAsNoncurrent` and `TestFailbackKeepsTheOnlyTagEdit`.
