# One failed PUT made its whole partition unreadable

**Found by** a model tester.

**Symptom.** With two of five voters dead, a `tenant create` made every key in the partition of an earlier failed PUT answer 503.

**Cause.** A settlement first resolved every uncertain key, and that key waited for a silent voter. Listing shards did the same.

**Fix.** Both skip such a key. If its proposal is already obsolete, the settlement adds no range below it, because the index may lack the chosen record.
If it waits because its blob is unreadable, the settlement [stores it as skipped](acknowledged-write-declared-obsolete.md).

**Tests.** `TestObsoleteProposalBlocksOnlyItsKey` and `TestProposalWithUnreadableBlobBlocksOnlyItsKey`.
