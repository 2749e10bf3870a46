# A long copy onto a busy key failed, or lacked its version ID

**Found by** a model, as the cost of [the reservation](long-copy-reserves-version-id.md). If the key received a version after the copy's headers, the copy ended with `SlowDown`.
If it had received one before them, the response had no ID.

**Cause.** An ID contained the timestamp that orders the versions, and the reserved one was then too old.

**Fix.** The copy takes the position of its commit, and stores the reserved timestamp beside it, from which its ID and its date come. Imports already store versions whose position
differs from their ID, so lookups, edits, deletions and links needed no new mechanism. A copy without a rival is stored as before.

**Cost.** The current version can have an earlier `LastModified` than the one below it. In such a key, the lookup of a paged or absent version reads the pages in turn, and a change of a version takes one more attempt.
A version stores one more byte. It needs cluster version 5.

**Limit.** A change of the bucket's versioning during the copy still ends it with `SlowDown`, because the announced ID is then of the wrong kind.

**Tests.** `TestLongCopyOntoKeyThatChangesAfterReservation`, `TestLongCopyOntoKeyThatReceivesVersions` and `TestRelocatedCopyIsCurrentAtBothSites`.
