# A late version had no position below many newer ones

**Found by** model testers, in several forms.

**Symptom.** A backfill or an import copied 300 versions above one that a policy or a missing KMS key had refused, and that one was then a conflict for good. So was one with large neighbors.
The queue avoided this by making readable versions wait.

**Cause.** An import had to bring all newer versions from their pages into the record, which holds 48 KiB.

**Fix.** From cluster version 5 the record can hold a version below or within a page, as it already held the null version between pages. The next spill moves it into its page. A late null version splits its page.
All limits on overtaking are gone, with two fields of the sites' protocol.

**Failed attempts.** Four patches limited the overtaking: [by count](overtaken-version-of-a-link.md), [without edits](waiting-key-skips-holds.md), [across messages](overtaking-across-messages.md)
and [by size](edits-took-the-space-of-a-failed-version.md). Writing the page in the version's own commit was rejected, because a proposal's check of its blobs would not see the version.
To bound the requests for a key with hundreds of denied versions, random jumps towards the newest came first. They left a readable version waiting for over five minutes. A uniform sample replaced them.

**Cost.** Until its spill, such a version undercounts its newer ones, which can only delay an expiry. Before version 5 the old limit holds, and the version arrives after the activation.

**Test.** `TestImportInsertsVersionsBelowAnyNumberOfNewerOnes`, `TestInsertionsInterleaveWithEditsAndDeletes`, `TestManyVersionsOvertakeAnUnreadableOne`, `TestOneMessageTriesOnlySomeOfManyUnreadableVersions`
and `TestClusterVersion4PromotesInsteadOfInserting`.
