# Large objects

Figures are single runs with 14 nodes and 8 MiB objects or parts. "Quiet" is an idle 32-vCPU guest, and "shared" is 8 cores of a busy one.

## Writes

The roofline is the disk's rate over 3 (hot) or 1.5 (cold). At 60 to 85 ms of CPU for each object, 32 cores allow 3,000 MiB/s.
Runs reached 43% to 130% of `dd`, and some requests took 3 to 17 s. There were three causes.

**1. Hedging.** `du` showed 8,565 MiB after a burst of PUTs that needed 5,520. Every put had exceeded the hedge delay, which had few
samples. That alone sends nothing, but the first reply then made a plan with both handoffs feasible. A large transfer is now
late only at 4 times the latency of the others of its extent (`6a9b3bc`).

| 230 PUTs, 64 connections, shared | Before | After |
|---|---|---|
| Hot: bytes on disk for each client byte; MiB/s | 4.65; 323 | 3.11; 471 |
| Cold | 1.98; 578 | 1.54; 613 |

**2. Scattered pages.** A test program wrote 2 GiB with `O_DIRECT` and the store's syncs, three times for each row.

| Source memory | MiB/s as 4 large files | As 4 MiB files | As 1 MiB files |
|---|---|---|---|
| Scattered 4 KiB pages | 1,030 to 1,129 | 1,087 to 1,224 | 1,047 to 1,221 |
| Huge pages | 2,265 to 2,453 | 2,324 to 2,541 | 1,940 to 2,350 |

A request to this disk has at most 254 segments. The same effect probably made `dd` vary. Each device now copies a blob into one
of three huge-page buffers (`258a339`), which also bounds the writes ahead of a sync. Hot PUTs rose from 369 and 335 MiB/s to 418
and 384 (shared, and short of CPU). Writing without a copy, the earlier choice, was a wrong guess. The bound alone gained nothing in the test program.

**3. The virtual disk's rate changes.** Each of these quiet runs wrote 18 GiB to the disk, with 64 connections and no warm-up.
`dd` from huge pages wrote 8 GiB at 3,901 MiB/s earlier, and at 1,707 between the second and the third.

| Case | MiB/s | Disk MiB/s: first 6 s; whole run | Writes in the kernel, mean | Longest write | p99 |
|---|---|---|---|---|---|
| Cold multipart | 491 | 1,700; 740 | 37 | 0.4 s | 9.4 s for 4 parts |
| Hot multipart | 336 | 2,000; 1,010 | 32 | 0.7 s | 12.3 s for 4 parts |
| Hot PUT | 344 | 2,000; 1,030 | 32 | 0.6 s | 4.4 s |
| Cold PUT | 1,164 | 1,600; 1,750 | 33 | 0.06 s | 0.7 s |

Under 0.4% of the writes were duplicates, and the disk had about as many requests in the slow runs as in the fast one. So the disk
itself slowed down after about 12 GiB, probably because of its host. That was not confirmed with a longer `dd` on that guest.
On the shared guest, `dd` overwrote 4 GiB eight times without slowing down.
Starvation by `mq-deadline`, whose `write_expire` is 5 s, was a wrong guess: no write took a second.

Runs of 5 s after 2 s of warm-up, on another quiet guest where `dd` wrote 1,437 to 4,096 MiB/s, mostly kept the disk at 1,700 to 2,200 MiB/s.
Their client rates are approximate, because operations span both ends of so short a run.

| Hot PUT | Cold PUT | Hot multipart | Cold multipart | Copy | Chunked | Signed |
|---|---|---|---|---|---|---|
| 422, 612 | 1,222 | 534 | 577, 814 | 575 (was 272) | 516 (was 374) | 754 |

**Rejected.** 230 concurrent PUTs through one gateway can fill the queue to a peer, and 2% to 7% then get `SlowDown`. One limit on
a gateway's extents in transit would queue them, but a stalled partition would then block all of its uploads.

## Reads

A GET from another node costs 22 ms: AES-GCM takes 26%, copies in Go 9%, checksums 4%, and the kernel most of the rest. One
loopback transfer of 8 MiB costs 4.5 ms for both ends. With one and a half of those, encryption, the file read and the checksums, the floor is
about 15 ms, against SeaweedFS's measured 17 ms. So only avoiding the transfer can give twice its rate.

| Hot GET, Zipf over 128 keys, shared | ops/s | CPU ms |
|---|---|---|
| One socket write for each 64 KiB block | 285, 265 | 21.2, 22.4 |
| Checksums removed in place, one write for each MiB | 294, 303 | 21.0, 20.8 |
| Also a [cache](../../docs/blobs.md#read-cache) of 256 MiB in each gateway, which then admitted at the fourth read | 497 | 11.4 |

| Both changes (`a45afe4`) | Before | After |
|---|---|---|
| Hot, Zipf, quiet | 6,510 MiB/s, on another guest | 12,177 MiB/s; 11.6 ms |
| Hot, uniform, quiet; a cache holds a quarter of the data | | 7,962 MiB/s; 20.0 ms |
| Cold, Zipf, shared | 248 ops/s; 24.3 ms | 464; 13.0 ms |
| Hot ranges of 64 KiB, Zipf, shared | 10,356 ops/s; 631 µs | 11,518; 531 µs |

The cache gains nothing for uniform reads of an archive that is much larger than it. These runs of 4 or 5 s include filling it,
which costs a range 8 times its own transfer.

Spans of 1 MiB instead of 4 MiB gave 845 ops/s against 724 (quiet). They were meant to save CPU by staying in the processor's cache.
They saved none, but the transfer overlaps better and holds a quarter of the memory.

**No gain.** Copying four blocks into another buffer for each socket write cost 19.3 ms against 17.8 ms. In a loopback test with writes
of 1 MiB, CUBIC cost as much as BBR. Huge pages saved under 0.7 ms there, and their first use cost 6 times as much.

## 10,000 parts

One cold upload of 10,000 parts of 5 MiB (shared, tmpfs) took 241 s on one connection, and CompleteMultipartUpload 346 ms; with 100 parts,
13 ms. A range of 64 KiB then took 8.9 ms at first and 1.5 ms at the median, the same as with 100 parts. A read now lists only the
blobs of its range; it listed all 10,000 before, which was not measured.
