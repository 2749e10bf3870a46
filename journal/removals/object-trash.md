# The trash of a key is part of its record

## Problem

A lifecycle rule or a purge can be valid and still be a mistake. Its objects must be restorable for
`trash-retention`, also after disk failures and ring changes during that time.

## Options

Only the last was built. The others fail on safety, so nothing was measured.

| Option | Defect or cost |
|---|---|
| Drop the descriptor, and rely on each device's trash of blobs | Nothing references those copies, so nothing repairs or moves them. Headers, tags and ETag are gone. |
| A trash record under another key | The removal becomes two updates. A crash between them loses the descriptor or duplicates it. |
| A trash list in the key's own record | One update. The record stays live, and its blobs keep their full redundancy and their space until the retention has passed. |

## Consequences

- Delete markers go to the trash too. They hold no data, but restoring a purged bucket without them would
  revive every key that a client had deleted.
- A purge takes the current version last. Otherwise a cancelled purge would leave an older version current.
- A restore carries the timestamp of the original client write. Compared with the current version's, it tells a
  newer client write, which a restore must not hide, from an older version that was itself just restored.
- The update that adds the restored version also takes it out of the trash, so a repeated restore adds nothing.
- The permit's ring epoch, catalog revision and deadline are checked inside the update. A check before the
  request would not cover a node that is paused between the two.
