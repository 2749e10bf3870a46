# A copy that was corrupted again waited for the retry delay of an outage

**Found** by a model, as the remainder of [an earlier fix](corrupt-copy-waited-for-retry-delay.md). On six real nodes with one holder down, a replica was corrupted
three times, 35 s after each repair. It was replaced after 2, 29 and 29 s, and with the fix after 3, 3 and 6 s. Breaks R13.

**Cause.** A report named only the key, so for two minutes the daemon took a new corruption for a repeated report.

**Fix.** From cluster version 3, a report has a sequence number that changes whenever the device quarantines a copy of the key.

**Cost.** A device keeps the numbers of up to 4,096 keys in memory. When it discards them, each key that is still corrupt causes one more attempt.

**Rejected.** Forgetting a report after the daemon's own repair misses the repairs of other daemons. A reply may omit keys, so absence proves no repair.

**Tests.** `TestCopyThatIsCorruptedAgainIsRebuiltPromptlyDuringOutage`. `TestIrreplaceableCorruptCopyIsRetriedWithBackoff` shows that a repeated report still waits.
