# Usage of noncurrent versions and open uploads

## Problem

Usage was the sum of the current versions in the listing index. A tenant with a quota could store without limit by overwriting one key in
a versioned bucket, or by uploading parts and never completing.

## Noncurrent versions

The index entry is a function of the key's record, but old versions lie in pages that the feed does not read. Each page reference now
holds the sum of its sizes, so the record alone gives the total. Only entries with such usage grow, by 32 bytes behind a flag.

## Parts

Only the third option was built. The costs are counts of requests, not measurements.

| Option | Cost | Objection |
|---|---|---|
| List the parts of every open upload when usage is read | One scan per upload, every 2 s, at each gateway | Unbounded work for the tenant that the quota should stop |
| Feed part records to the index | Two index writes per part: one to add it, one to clear it | Part records are cleared in the background, so a completed object would count twice until then |
| Add the size to the upload in the key's record | One more update and index write per part | A gateway that crashes between the two updates leaves an uncounted part |

We chose the third. Complete and Abort remove the count in their own commit, so usage is never doubled, and Complete needs no quota check:
it used to list all parts for one. An uncounted part was never acknowledged, and counts in full if a Complete names it. Counting before the
upload would close that gap, but would charge for every failed attempt.

A replaced part stays counted, because its blob stays on disk until the upload closes.

## Wrong guesses

- The first version counted correctly in each shard and still enforced nothing: the client summed the shards' replies field by field and
  dropped the new fields. `Usage.Add` is now the only sum.
- The simulation's history checker reported the second update as a write that applied twice. `Effect.IsUsageUpdate` distinguishes it.
