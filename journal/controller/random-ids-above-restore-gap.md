# Random bucket IDs exceeded the gap of a restore

**Found.** Two model testers restored a backup that lacked a bucket, and replaced a disk. Repair never ended, and GETs of another bucket got 503.

**Cause.** Each [random step](reused-bucket-id.md) was up to 2^32, but a restore skipped 2^16 IDs. The bucket did not count as [dropped](../removals/records-of-dropped-buckets.md).

**Fix.** A step is at most 2^24. A restore skips a million of the largest steps, and about 30 average ones for each second of the backup's age.

**Cost.** After a rollback that no node can show, a new bucket gets a lost ID with a probability of about 1 in 8 million. Larger steps would exhaust 64 bits.
The restore of a backup over a year old gives IDs above 2^53, which a JSON reader with floating-point numbers rounds.

**Tests.** `TestRestoreSkipsTheRandomIDsOfALeader`, `TestSecondRestoreSkipsRandomIDSteps`.
