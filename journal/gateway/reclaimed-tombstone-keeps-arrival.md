# An absent key inherits the time of its partition's latest reclaimed tombstone

**Problem.** The [order of arrival](writes-ordered-by-arrival.md) is stored in the record, so it disappeared with a reclaimed tombstone.
With `tombstone-retention=1s` and a gateway pause of about 17 s, 9 of 15 abandoned PUTs and copies revived their keys behind HAProxy.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| A minimum retention above the 25 s limit of a request | Large uploads and completions have no such limit |
| Refuse a write to an absent key that is older than the retention | The setting can rise between the reclaim and the write |
| Date `ReclaimedThrough` by the start of the coordinator's ballot | Each takeover would refuse the delayed writes to all new keys |
| Store the highest `WrittenAt` of the reclaimed tombstones beside `ReclaimedThrough` | Chosen: an absent key already inherits its blob fences in that way |

**Cost.** 9 bytes in each reply to a probe. The time is per partition, so a write to any absent key is refused if its delay exceeds the retention
and the partition has reclaimed a tombstone from that period. With the default of 7 days, no write is.
The time is a reference time, like the arrivals of earlier ballots: a step of the clock can cause a 503 or miss a refusal, but loses no write.

**Tests.** `TestAbsentKeyInheritsTimeOfReclaimedTombstone`.
