# Test of download windows, hard-disk writes and traces

## Found

- **`trace` and `top` printed valid V2 and V4 signatures.** They applied only one of the access log's two redactions. So a presigned URL
  with `&` in place of `?`, or one that a signed request used as its key, appeared whole. A bucket name that had absorbed a query leaked in the access log too. Both are fixed.
- **A stalled reader lost requests without a warning.** After 15 s the nodes ended its subscription, and the next poll started another.
  `trace` into a full pipe counted 432 of 5,110 requests, and `top` showed 0 per second after SIGSTOP. Both now name the nodes with a gap.
- **Two changed tests were weaker.** The buffered read after a transition had no mutant, and `EstimateGetMemory` had no lower bound. Both are restored.
- **The mutant `restore-prefers-nodes` survived the controller's tests.** The move of some of them to virtual time is not the cause: they miss it in real time too. It has a test now.

## Tried without a finding

Each ran once, on a local cluster of 14 nodes.

- 24 clients read ranges of hot, cold, multipart and SSE-C objects, over HTTP and through an HTTPS gateway with 160 MiB of buffers. Meanwhile objects were overwritten,
  one node was killed and removed, and another was paused. 217 complete reads, 67 closed ones, 162 pauses and 31 part copies had no wrong byte and no error. All reservations were returned.
- An unencrypted object was overwritten and collected during a slow download. The connection closed after a correct prefix.
- ffmpeg decoded a cold master from its start, after a seek, and in real time, with the digests of the local file.
- Control characters in keys and bucket names were quoted. An observer and a cluster at version 5 got clear errors. `top` named a killed and a paused node.
  With a stalled reader, the slowest of 5,110 requests took 38 ms.

## Cost of whole GETs

`READ_WARMUP=3 DURATION=4 KEYS=192 benchmarks/run.sh CASE` on 32 cores, with the data on tmpfs, in three alternating runs. Other tenants of the host took
a falling share of the processors, so the rate of one build varied by a factor of 3. That trend favours the new build, which ran second. Server CPU in ms per 8 MiB:

| Case | `b96b50ed` | `1599ae76` |
|---|---|---|
| `get-large-cold` | 45.7, 31.6, 29.8 | 39.6, 32.4, 27.8 |
| The same without the limit on unsent bytes | | 31.8, 36.0, 27.8 |
| `get-large-hot` | 38.2, 32.0, 27.7 | 35.9, 28.4, 25.7 |
| `get-large-cold` with `--no-encryption` | 34.0, 30.7, 30.4 | 35.6, 33.3, 30.7 |

On 4 shared cores, three alternating runs of the cold case cost 12 to 16% more, and three simultaneous ones 15% more, 3% less and 4% less. The hot case cost no more.
So no loss is established with encryption, and one of a few percent is not excluded.

**Without encryption the loss is real:** 1 to 9% above, and 0 to 30% in six pairs on 4 cores. The copy into the segment took 14% of a gateway's profile, and about 7% of the cluster's CPU time.
It remains, because a blocked write from the span would pin 1 MiB for each paused player. A write that sends what the socket takes at once, and copies only the rest,
would avoid both. It was not built.

## Busy time of saturated hard disks

16 connections wrote 64 cold objects of 32 MiB. The emulator ran with `-seek-time 56ms -bytes-per-second 25e6`, an eighth of its speed, so that 4 cores could saturate 14 disks.

| Per object, three alternating runs | `b96b50ed` | Without timers |
|---|---|---|
| Busy time, ms | 2,966, 2,876, 2,932 | 3,093, 3,006, 2,962 |
| Median latency, ms | 3,736, 3,441, 3,310 | 3,949, 3,310, 3,277 |

So the increase of 38% at low load falls to 1 to 5% once runs queue behind the disk. The slower disks also shorten the old timers relative to a write, which may understate it.
