# A restore could not tell a missed write from a missed marker of an expiry

**Found by** a model tester, twice.

**Symptom.** Once the marker of an expiry had expired before it arrived, each later restore at that site left the key hidden, and exited with 0. The fourth release did not. Conversely, a restore revived an expired version although a later PUT or DELETE had expired before it arrived.

**Cause.** The mark had the same entry for both kinds of absent version. So the restore consulted it where that blocked too much, and not at all for a version that had been the latest write at its expiry.

**Fix.** The sender states which removed versions were the markers of expiries. Those count as no missed write, and the restore checks every expired version that it would make current.

**Rejected.** Dropping the entries at a restore or a transfer. That also forgets the writes that are still missed.

**Cost.** One field in each deletion. A marker whose entry has left the sender's mark counts as a write, so its version needs `--undelete`.

**Still open.** A second tester showed that one site's marker still blocks a restore if it predates the other's. A fix needs a new field in the mark: without it, such a marker looks like a write that has left the trash, and ignoring both could revive a version. `TestMarkerOfOtherSiteBlocksRestore` expects that failure.

**Test.** `TestMissedMarkerOfAnExpiryBlocksNoLaterRestore` and `TestRestoreLeavesVersionThatALaterMissedWriteHasReplaced`.
