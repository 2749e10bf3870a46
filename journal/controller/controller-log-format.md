# Checksums and digests for the controllers' state

## Problem

One flipped bit in one controller's `raft.db` turned the lifecycle prefix `render-2019/` into `render-2018/`. When that
controller led, 41 of 200 objects expired. `TestFlippedBitInLogIsNeverServed` shows the wrong rule on the old code.

## Options for the log

| Option | Objection |
|---|---|
| A checksum in each value, on bbolt | It misses the pages around the values. A damaged element count drops the last entries, a damaged meta page silently selects the previous transaction, and a damaged page number faults in the memory map. |
| The checksum in `raft.Log.Extensions` | The same, and it leaves the term and the vote unprotected. |
| One file of checksummed frames, where a bad last frame counts as torn | A flipped bit in the last entry would drop an acknowledged entry in silence. Counting it as a lost disk instead would leave no leader after a power loss of all three. |
| The same, with the committed size in a header (chosen) | Two syncs per append, as bbolt has. |

The first three were rejected on paper. The file is small enough to test exhaustively: a bit is flipped in every byte.
The library's snapshot store stays. Its checksum omits `meta.json`, but each field that Raft uses has a second source: the
directory's name, the file's size, or the fixed membership.

A mismatch moves the state aside and uses the existing path for an empty disk. Repairing single entries from a peer would be
a second recovery path, for a state that a snapshot replaces in seconds.

## Digests

Checksums do not cover memory, a nondeterministic transition, or entries written before the checksums existed.

- Hashing the encoded snapshot fails: gob and msgp write maps in iteration order.
- JSON sorts maps, but tells nil from empty, which a restart from a snapshot changes.
- A reflective hash that ignores order and zero values (chosen) also stays equal when a release adds a field.

| Partitions per ring, 240 nodes | Copy under the mutex | Digest outside it |
|---|---|---|
| 65,536 | 24 to 33 ms | 84 to 93 ms |
| 1,048,576 | 0.35 to 0.48 s | 1.4 to 1.7 s |

These are three runs each, at a load average of 146 on 32 cores. A periodic comparison alone would let a restarted
controller lead and distribute a wrong catalog until the next one, so a new leader pays this delay before it serves.

## Wrong guess

The first plan kept the entries in memory. A tenant that rewrites a 1 MB document would then pin 2 GB in the 2,048 trailing
entries. Entries are read from the file, and growth of 64 MiB forces a snapshot.
