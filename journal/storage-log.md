# Storage: writing the log and large blobs

Figures are single runs on a heavily loaded machine; docs/storage.md has the commands.

## Small frames

Roofline: a 4,700-byte `pwrite` and `fdatasync` in a loop on ext4, two runs of 800.

| Target blocks | CPU µs | Wall µs |
|---|---|---|
| Appended | 239, 326 | 951, 1,936 |
| Preallocated with `fallocate` | 174, 203 | 570, 987 |
| Already written | 77, 88 | 314, 362 |

Choice: a frame of up to 64 KiB that extends its segment also writes up to 512 KiB of zeros, so the following syncs only overwrite. The padding starts at 16 KiB, so an idle device stays small.
Recycled segments were not built: a growing store has none to recycle, and a reader that holds a removed segment open would see new bytes.

A batch costs 320 µs alone and 57 µs in a group of 64. Two workers overlap one frame's sync with the previous frame's index update; that overlap was not measured separately.

## Large blobs

Roofline: 8 writers of plain 4 MiB files with `fsync` reach 618 MB/s at 20.3 ms of CPU each. With `O_DIRECT`, a shared directory sync and the commit, the device reaches 554 MB/s (90%) at 3.5 ms. The first read of such a blob goes to the disk.
