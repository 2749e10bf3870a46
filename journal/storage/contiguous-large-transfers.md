# Contiguous large transfers on hard disks

Figures are busy milliseconds of all emulated disks for one object of 32 MiB, from `benchmarks/harddisk.sh large_cold large_parts large_hot`,
at 20 MB/s of client bytes for each disk. They are single runs on an overloaded host, unless a range is given.

## Problem and roofline

A cold object has four extents, so each of its disks holds four fragments of 1 MiB, and paid at least one seek for each.

| | Transfer | Seeks | Bound |
|---|---|---|---|
| Cold GET | 168 | 8 x 7 | 224 |
| Cold PUT | 252 | 12 x 14 / k | 420 alone, 336 at k = 2, 308 at k = 3 |

A durable append takes two seeks, one to the data and one to the filesystem's journal, and k uploads can share them.
So no design on this filesystem reaches 340 for a single upload. Writing zeros first would avoid the journal, but double the transfer.
Staging on flash would write 720 MB/s to it for a node of 24 disks.

## Options

**Extents of 32 MiB** were not built. They change the blob format, hold 80 MiB for each upload, and gain nothing for parts of 8 MiB,
which is how masters arrive. **Reading four extents at once in the gateway** was not built either: the AWS CLI downloads in ranges of 8 MiB,
which are separate requests. So the device keeps the fragments of one object adjacent, as a **run**, and reads a whole run into the page cache.
The blob format is unchanged.

| Step, each on top of the previous one | Cold PUT | Cold GET | Parts: upload | Parts: GET |
|---|---|---|---|---|
| One file for each blob, log on the hard disk | 1,312 | 428 | 1,499 | 576 |
| Containers in 8 lanes, log on flash, a delay of 100 ms | 661 | 510 | 968 | 507 |
| A prefetch that works (GET); 4 extents in transfer instead of 2 (PUT) | 531 | 228 | 991 | 254 |
| A delay of 300 ms among other uploads, else 50 ms; runs in order of arrival | 386 to 467 | 231 to 241 | 863 | 402 |
| A partial run is held; 32 lanes | 381 | | | |
| Writes of 1 MiB | 321 to 328 | 221 to 240 | 611, 616 | 247, 262 |

- **The first prefetch did nothing.** Pebble's `File.Prefetch` returns `Errno(0)` as a non-nil error, so the loop ended after 128 KiB.
  The test with a simulated filesystem passed. One on ext4 now checks the page cache.
- **A timer cuts runs in two.** The halves land in different groups and lanes. The gateway already announces the following bytes, so the device
  holds a partial run for up to 300 ms.
- **The longer delay made more uploads concurrent** than there were lanes, which evicted each other's runs: the 402 above.
- **Smaller writes were faster**, against the guess. A write of 4 MiB reaches the emulator as several concurrent requests, in any order, and it
  seeks back for one that is late. A real disk may not show this. The disk's write cache keeps successive writes of 1 MiB sequential. With that
  cache disabled, each would wait for a rotation, which was not measured.
- **Lanes trade writes for reads.** Sequential parts cost a seek for each fragment, where one lane would give about 310 for the upload and at least 392 for the GET.
  At 90 GETs to 25 PUTs, lanes cost about 330 and one lane 375 (calculated).

## Result

| | Before | After |
|---|---|---|
| Cold PUT, 4 runs | 1,312; median latency 266 ms | 321 to 328; 457 to 582 ms |
| The same at twice the rate; at a quarter of it | | 305; 447, with 185 ms |
| Cold GET, 3 runs | 428 | 221 to 240 |
| Hot PUT at half the rate, 2 runs (transfer: 503) | 1,175 | 602, 675 |
| Hot GET | 409 | 235, 236 |
| AWS CLI, 3 files of 256 MiB in parts and ranges of 8 MiB: upload; download | | 396; 245 |
| Accesses for a range of 64 KiB | 1.2 to 1.4 | 1.02 to 1.10 |
| p99 of small GETs beside uploads, 3 runs | | 91, 108 and 270 ms |
| Beside downloads | | 61 to 76 ms |

In the run with 270 ms, a request that touches no disk had a p99 of 53 ms. The delay doubles the latency of concurrent uploads.
A client below about 80 MB/s completes no run in 300 ms, so its writes cost as much as sequential parts. Its reads are still contiguous.

## Runs of a slow upload

One cold PUT run in three cost 485 ms. Six further runs wrote the same bytes, but took 12 to 37 flushes for each upload and 343 to 590 ms, in the order of
their no-op p99 of 28 to 234 ms. A gateway without enough processor time needs over 300 ms for four extents, so the timer cut its runs. Each extent now restarts the timer.
Three runs then cost 324 to 334 ms, but their no-op p99 was below 10 ms. So only a unit test shows the effect on a slow upload.
