# Timers throttled uploads to hard disks

To share the two seeks of a sync, a part or a whole run waited 50 ms for others, or 300 ms if another upload had touched the disk.
Its sender waits too, so one multipart stream beside another reached 26 MiB/s on idle disks.

All figures are from 14 emulated disks, on 4 cores of a shared host with a load average up to 60. The processors limit every rate.

## Options

One run each of `benchmarks/harddisk.sh streams+large_cold`, with 40 keys. Busy time is in ms of all disks for 32 MiB.

| | Timers | No wait at all | Only a partial run waits (chosen) |
|---|---|---|---|
| Two multipart streams, MiB/s each; busy | 22; 847 | 66; 955 | 95; 961 |
| Two PUT streams, MiB/s each; busy | 66; 355 | 66; 950 | 93; 553 |
| `large_cold` PUT, busy | 350 | 789 | 484 |

Both new options treat parts alike, so their difference in the first row is noise.

Without any wait, each fragment of a PUT pays two seeks, although the gateway has announced the next and does not wait for this one.
So that hold stays, with its timeout of 300 ms. A request for which its sender waits is never delayed.

## Result

Three alternating runs. The small GETs ran at 20 per second and disk, beside 4 PUTs of 32 MiB per second.

| | Before | After |
|---|---|---|
| Two multipart streams, MiB/s each | 27, 26, 26 | 96, 77, 83 |
| The same without an `index_directory`, on tmpfs | 117, 101, 82 | 107, 130, 95 |
| Their busy time | 862, 884, 886 | 935, 960, 962 |
| One multipart stream | 59, 61, 58 | 131, 114, 117 |
| Two PUT streams, MiB/s each | 67, 65, 71 | 131, 119, 129 |
| Their busy time | 412, 383, 547 | 427, 432, 428 |
| p99 of small GETs, ms | 229, 297, 235 | 62, 69, 97 |

The disks allow two streams 210 MiB/s each: 19 ms for each part. So the rate on tmpfs is the lower limit here, and the median reaches 78% of it.
With faster processors the transfer and the disk of one part are still in series, which gives about 160 MiB/s (calculated).

**The busy time of concurrent PUTs was not kept.** A run that is written alone [costs 420 ms](contiguous-large-transfers.md), and only a wait let
the runs of a disk at 20% load share a sync. They share one again when they queue behind the disk. At saturation the increase is [1 to 5%](../testing/downloads-and-traces.md#busy-time-of-saturated-hard-disks).
