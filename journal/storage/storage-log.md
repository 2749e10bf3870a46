# Storage: writing the log and large blobs

The zero padding was later replaced by a [write-ahead log](storage-write-ahead-log.md).

Figures are single runs on a heavily loaded machine; docs/storage.md has the commands.

## Small frames

Roofline: a 4,700-byte `pwrite` and `fdatasync` in a loop on ext4, two runs of 800.

| Target blocks | CPU µs | Wall µs |
|---|---|---|
| Appended | 239, 326 | 951, 1,936 |
| Preallocated with `fallocate` | 174, 203 | 570, 987 |
| Already written | 77, 88 | 314, 362 |

Choice: a frame of up to 64 KiB that extends its segment also writes up to 512 KiB of zeros, so the following syncs only overwrite, unless recent frames [average over 32 KiB](../measurements/sustained-load.md). The padding starts at 16 KiB, so an idle device stays small.
Recycled segments were not built: a growing store has none to recycle, and a reader that holds a removed segment open would see new bytes.

A batch costs 320 µs alone and 57 µs in a group of 64. Two workers overlap one frame's sync with the previous frame's index update; that overlap was not measured separately.

## Large blobs

Roofline: 8 writers of plain 4 MiB files with `fsync` reach 618 MB/s at 20.3 ms of CPU each. With `O_DIRECT`, a shared directory sync and the commit, the device reaches 554 MB/s (90%) at 3.5 ms. The first read of such a blob goes to the disk.

## Compaction at full rate

With short retentions, compaction was 6.6% of a node's CPU in the 4 KiB mix, most of it one index lookup for each blob of a segment.
The applier knows which locations die, so the 64 newest segments now list them. Compaction then took 1.8%, in a later build with other changes too.

| `BenchmarkChurn`, alternating | CPU µs | Peak disk bytes per live byte |
|---|---|---|
| Lookups | 39.6, 40.0 | 3.09, 3.10 |
| Lists | 34.0, 30.9 | 2.66, 2.67 |

The first version, which the table measures, missed the copy of a blob that died during its relocation, and relocated that copy forever.
`TestChurnKeepsSpaceBounded` stalled at its quota. Wrong guess: the growing manifest, which was only a symptom. With the fix, the peak is 2.54.

Recycled segments are still not built. In that profile, writing the log is 1.5% of the CPU, syncing it 2.7% and removing segments 0.5%.
Applying frames to the index is 11%.
