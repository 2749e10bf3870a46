# A restore moves descriptors back in one update

## Problem

The first restore wrote each trashed version again as a new PUT. Scripts on a real cluster showed four failures:

- With versioning suspended, each copy replaced the null version before it: 5 were "restored" and 4 destroyed.
- While a deleted key was restored oldest first, GET returned its old versions.
- A noncurrent version could return only as the current one.
- A key that a client overwrote and deleted after the expiry came back, because the record kept no trace of that.

## Options

| Option | Result |
|---|---|
| One update for each version, newest first | Not built. Each paged version rewrites a trash page and a version page, about 256 KiB, and a listing sees partial histories. |
| One update for each 16 KiB of trash | Not built. About 200 updates and 50 MB of pages for 10,000 versions. |
| Merge in memory, write all pages, swap with one conditional update | Chosen. Each descriptor is written once, and no reader sees an intermediate state. |

An update used to introduce one blob. The other pages now share the origin of the first, so the one fence check covers all,
and they pass the write rule as referenced blobs. The condition is a digest of versions and trash, which also settles the race
with emptying the trash: either the descriptors are gone and the restore is planned again, or they are no longer in the trash.
The record references a trashed version's blobs throughout, so none of them can be in a device's trash.

## What a client did in the meantime

The target is the state that the key would have without the removals. The record needs two notes for that: when a client
last replaced or deleted the null version, and which missing version IDs clients deleted. The second is a list of at most 64
timestamp ranges, because the state machine cannot read trash pages, and a DELETE must not write one.

One case departs from that target. If a client deletes the only visible version, the key looks empty to it. Restoring an
older version would make that current, so it needs `--undelete`.

The expiry of a current version in a versioned bucket only adds a marker. A flag on the marker would make it removable for
ever, and `--all` would then undo years of valid expiry. So the trash holds an entry for it, which ends with the retention.

`--overwrite` is gone. It had to destroy a client's null version, and a repeated run would have destroyed what the first restored.

## Records of format version 1

They have only the timestamp of the last write. Unless that belongs to a known upload or to a version with an ID, it counts as a
replacement of the null version. A lone DELETE left no trace, and the markers of expiries look like those of clients.
