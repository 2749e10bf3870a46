# What limits multipart uploads and uncached large GETs

The first release reached 69% (hot) and 48% (cold) of the disk with multipart uploads, against a target of 80%. Its 8 MiB GETs reached
1.0x and 0.9x of SeaweedFS, against 1.2x. [Earlier attempts](../performance/large-object-transfers.md) changed the servers. This one changed only the
benchmarks, because no prototype gained enough.

All runs have 14 nodes with 2 threads each, on a 32-core guest with a load average of 90 to 220 from other work. Measurements had a
raised priority. Runs of one binary differed by up to 40%.

## Multipart uploads

Each run is a new cluster that stores 8 GiB with redundancy, from 64 connections. `dd` wrote 8 GiB before and after each round, and the
order of the cases changed between rounds. Cells are client MiB/s, and the stored bytes per second relative to the mean of `dd`.

| Round | `dd` | Hot multipart | Hot PUT | Cold multipart | Cold PUT |
|---|---|---|---|---|---|
| 1 | 1,672; 1,388 | 624; 122% | 576; 113% | 997; 98% | 1,037; 102% |
| 2 | 1,300; 1,122 | 630; 156% | 592; 147% | 851; 105% | 1,129; 140% |
| 3 | 1,260; 1,280 | 605; 143% | 548; 129% | 1,030; 122% | 969; 114% |

Figures above 100% show that four `dd` processes underestimate a disk that others use. Against 1,900 MiB/s, about what `dd` wrote on a quiet
guest, hot multipart has 96% to 99%, cold multipart 67% to 81%, and cold PUT 77% to 89%.

With equal bytes, multipart has 1.06 to 1.10 times the rate of PUT when hot, and 0.75 to 1.06 times when cold. The first release had 0.80 and 0.57.
Its cases ran for a fixed time after the PUT cases, and then drained up to 2 GiB of open uploads. So they probably crossed the 12 GiB
after which that disk slows down. This is an inference: no run here was that long. `benchmarks/run.sh` now gives `dd` and these cases the same bytes.

| Prototype (`54932f7`); one run of 6 GiB each | Hot: MiB/s; CPU ms for 4 parts | Cold |
|---|---|---|
| Unchanged, two runs | 575, 559; 534, 521 | 1,021, 1,036; 377, 359 |
| Without the three CRCs, the second read of the upload and the commit that counts each part | 589; 470 | 1,021; 348 |
| One stack of large buffers instead of `sync.Pool` | 507; 499 | 889; 355 |

The second row removes most of what a part does and a PUT does not. It is unsafe, and only bounds the gain: at most 5% of the rate.
Complete takes 10 to 53 ms at the median, with its survey and manifest, in an upload of 1.8 to 3.6 s. By its code, the limit on pieces does not apply to a sole tenant
without overload. The disk is the bottleneck: the servers use about 10 of their 28 threads, and store 1.02 to 1.04 times the necessary bytes.
The largest CPU costs of these short runs are the first use of memory pages (20% cold, 31% hot) and MD5 (17%, 11%).

## GET

The keys hold 4 GiB, 16 times a gateway's cache, and are drawn uniformly. Each round ran hot, SeaweedFS 4.18 and cold in that order, for 4 or 5 s at each
connection count. The first warm-up took 10 to 12 s for ringstore and 3 s for SeaweedFS. Cells are MiB/s at 32, 64 and 128 connections, and CPU ms at the fastest.

| Round | Hot | Cold | SeaweedFS | Fastest against fastest: hot; cold |
|---|---|---|---|---|
| 1 | 6,738; 7,382; 8,157; 17.5 | 6,814; 7,298; 7,860; 19.7 | 7,380; 7,455; 7,124; 15.8 | 1.09; 1.05 |
| 2 | 7,066; 8,436; 9,247; 16.0 | 4,952; 5,779; 6,528; 19.5 | 8,045; 7,281; 6,537; 13.6 | 1.15; 0.81 |
| 3 | 5,379; 6,565; 7,495; 17.8 | 6,125; 6,806; 7,500; 18.5 | 6,868; 6,771; 6,359; 14.8 | 1.09; 1.09 |

**The target of 1.2x is missed.** At 32 connections, five rounds gave 0.78x to 0.91x (hot) and 0.62x to 0.92x (cold). So few connections
do not keep 14 nodes busy, and the cases now use 128, at a higher latency. In the first 2 s of a cluster a GET costs 21 to 26 ms, while the caches fill and
the heap is first used. The first release's warm-up of 1 s left that in its figures.

| Saturated profile, 1 GiB of keys | AES-GCM | Copies in the kernel | Rest, mostly TCP and page allocation | Copies in Go | Checksums |
|---|---|---|---|---|---|
| Hot | 21% | 16% | 51% | 9% | 3% |
| Cold | 22% | 17% | 45% | 12% | 4% |

The bottleneck is CPU. With 3 ms in the generator, 32 idle cores allow about 12,500 MiB/s hot and 11,400 cold, and SeaweedFS 14,400.
If both stores used all cores, 1.2x would need 11.8 ms. A hot GET without any encryption, copy in Go or checksum would still take 11.7 ms.
SeaweedFS does not encrypt between its servers.

| Attempt | Result |
|---|---|
| Send the blocks with `sendmsg`, instead of removing their checksums in place (`894242c`, with tests) | Copies in Go fell from 9.6% to 7.6% of the profile, and the kernel's rose by 0.4%. Six cold runs side by side: 19.4 ms before and 20.0 after. Ten alternating pairs: -6% to +9% of CPU time. Not worth a second write path |
| Read ahead 3, 4 or 7 hot spans instead of 2 | Two single runs with 4 gained about 10%. That was noise: three alternating rounds gave -7% to +4% |
| Cold spans of 1 or 2 fragments, or hot spans of 256 KiB | CPU time within 7% |
| Socket buffers of 64 KiB or 1 MiB instead of 256 KiB | CPU time within 3% |
| CUBIC instead of BBR, whose pacing timer is in the profile | CPU time within 3% |
| `TCP_NOTSENT_LOWAT` of 128 KiB | +1%, -11% and -3% of CPU time in single runs; not repeated |
| One stack of large buffers, for reuse while they are in the processor's cache | CPU time within 4% |

All but the first are in `54932f7`, and ran for 1.5 s at a time on one cluster with 1 GiB of keys for each policy.

Two options remain. Four copies of each byte in and around `crypto/tls` take 9%, and its AES-GCM does not use this processor's VAES instructions.
Kernel TLS could remove those copies and use VAES, but this kernel lacks it. A record layer of our own could too, at the price of maintaining cryptographic code.

## Huge pages slowed large writes

On a quiet guest, `put-large-cold` had 0.92 times the rate of the first release at 1.14 times the CPU time, and `copy-large` 0.83 at 1.17.
In `perf`, zeroing new pages took 22% (PUT) and 26% (copy) of the samples, against 1% and 4% before. For PUT, 94% of it came from
[the move of the heap to huge pages](request-memory.md#huge-pages). Large buffers reach its threshold of 32 MiB at once, so every node
moved its heap during the run. The first use of a huge page is slow on this guest, and a large transfer gains nothing from it.

The move now also waits for 2 s with at least 500 requests, and at most 64 KiB of large messages for each. We kept the huge pages because small requests save 3% to 9% with them.
A threshold on allocations did not separate the loads well: a lightly loaded archive node made 19,000 per second, and one with large copies up to 17,000.

Cells are server CPU ms for 8 MiB. The runs of a row alternated, at a load average of up to 470, where rates were too noisy to compare.

| Load | First release | Before | Before, with `GODEBUG=disablethp=1` | After |
|---|---|---|---|---|
| Cold PUT of 3 GiB, under `perf` | 91 | 110 | 77 | |
| Copy for 4 s, under `perf` | 125 | 149 | 114 | |
| Cold PUT of 4 GiB | 79, 85 | 95, 101 | | 87, 79 |
| Cold PUT of 3.3 GiB, under `perf` | 89, 86 | | | 83, 91 |
| `put-large-cold`, `WRITE_GIB=5` | 79, 81, 85, 77 | | | 84, 88, 87, 83 |
| Copy for 4 s | 106, 118 | | | 118, 118 |
| `copy-large`, `WRITE_DURATION=4` | 111, 108, 110 | | | 105, 102, 111 |

Over all eight pairs, cold PUT takes 1.03 times the CPU time of the first release, and over five pairs copy takes 1.00 times. The row of `put-large-cold` alone has 1.06.
The largest addition to the profile of PUT is CRC-64/NVME, with 0.8%. An archive load still moves the heap: 14 nodes had 1,106 MiB in huge pages after 6 s.

**Large writes that follow small requests can still pay for huge pages.** After 7 s of small requests, 3 GiB of cold PUTs took 93 and 99 ms
with huge pages, and 81 and 88 without, at no lower a rate. The probable cause is the first use of the pages as the heap grows; we did not profile it.
