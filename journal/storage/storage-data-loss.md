# Storage: a device that knows what it has lost

A device opened as intact with 23 of its 26 segments deleted, because recovery reads only the log after the checkpoint. Its log position was whole, so the controllers saw no loss either.
And one zeroed sector dropped the last batch together with the empty frame that vouched for it, which looked like a torn write.

## Evidence

| Option | Result |
|---|---|
| Put the vouching frame in a sector of its own | Not enough: truncation removes both. |
| Report every torn tail as a loss | Rejected. After a power loss no quorum of intact devices would be left. |
| Record the durable end in the headers of the write-ahead log | Chosen. They lie at both ends of a file of known size, so its own loss shows too. |
| Read the end frame of each segment | Rejected: one seek for each 64 MiB. |
| Store each segment's required size, and the sum of the blob files' sizes, in the index | Chosen. A mismatch starts a scan of the blob entries, which decides. Format 3 has no sizes, so that scan is also the upgrade. |

The check costs one `stat` for each file at every start. It was not measured on a full hard disk with cold inodes, where millions of blob files may take minutes.
Checking in the background was rejected, because the device would vote and confirm copies meanwhile.

## Response

| Option | Result |
|---|---|
| Refuse to open | Kept only where no consistent state is known: a damaged index, or one that does not match the log. Elsewhere it turns one bad sector into the rebuild of a disk. |
| Keep the entries of lost blobs | Inventories would count them until an audit has read each one. |
| Hide the entries | Nothing would collect them, and every start would report the loss again. |
| Cut the log, remove the entries, and set a flag first | Chosen. The result is an old disk, which the protocol already handles. |

An index that was restored from an old image also makes the log look damaged, and cutting it there would remove nearly all blobs. The header therefore records how far the index was flushed, and an older one is refused.

**Found by the tests:** the batches that removed lost entries raised the log position, which could have made up for dropped batches. They no longer count.

**Found by a second reader:** a cut erased only the live records of the ring. It also lowers the synced position, which made freed records live again, and the next start replayed
the dropped frames in place of new ones without reporting a loss. A cut now erases every record past it.

Five of 47 mutations survived the first run: the check of a record's frame, its rewrite, its liveness after recovery, the ordinary share of the ring, and the sum of file sizes. Each has a test now.
The upgrade was also run once on all 440 states that the crash test of 20e8039 produces; five of them are in `testdata`.
