# Blob layout and hedging

## Problem

One format has to serve 4 KiB sidecars and 5 GB masters under both policies. A 5 GB stream cannot be sent again if a device
fails near its end, and a small cold object needs 12 puts, so fixed costs count 12 times.

All figures are from single runs on a 32-core machine whose load average was 80 to 110 from other work. Profile shares are
more reliable than times. The rejected options were rejected by arithmetic, and were not built.

## Layout

| Option | Consequence |
|---|---|
| One stream per copy for the whole blob | A device that fails at 4.9 GB leaves the upload short of the write rule, with the bytes already gone. |
| **Extents of 4 MiB (hot) and 8 MiB (cold), each placed on its own** | A failure costs one extent, which is still in memory. A 5 GB hot object has about 1,200 index entries per replica. |
| Interleave 64 KiB blocks over the 8 data fragments | A 512 KiB range asks all 8 devices. |
| **Fragment i is the i-th contiguous eighth** | The same range asks 1 or 2. The extent's size must be known first, so a stream of unknown size costs one more copy. |

Reed-Solomon works byte by byte, so it runs directly on the stored form, and the checksums of the result are written
afterwards. The bytes are read once, into the buffers that are sent. Encoding takes 4.2 µs for 4 KiB and 1.3 ms for 8 MiB.
A 1 GiB PUT and GET raised the peak RSS of the serving node from 34 MiB to 76 MiB (hot) and 104 MiB (cold).

## Hedging

- Hedging every late put doubles the traffic just when all devices are slow. So the writer plans a whole assignment without
  the late devices, and sends only if that plan meets the write rule.
- The obvious sample is the duration of the whole operation. With a paused node, that duration includes the hedge
  delay D itself. If a quarter of the operations are affected, 2 means plus 6 deviations is 2.75 D, and the delay grows to its
  cap. So only the last reply of a fan-out is sampled, and a paused node gives no sample.
- A fan-out wakes its task for the last reply or for a failure, not 12 times. This was not measured by itself.

## Where a small cold operation spends its CPU

14 nodes, 4 KiB objects, 256 connections, one node's profile. A PUT cost 3.3 to 3.5 ms of server CPU, and a GET 0.89 ms.

| | Share |
|---|---|
| PUT: client and handler of this package | 5.5% |
| PUT: group commit and index | 24% |
| PUT and GET: system calls | 22% to 24% |
| GET: the probes' `ReadSmallCopy`, with an index scan for the local fragment | 12.9% |
| GET: the same, with a point lookup of the fragment last found in the partition | 8.3% |

The scan was assumed to cost about as much as a lookup, and it did not. The change was within the noise of the total (887 µs
before, 894 µs after). What remains is mostly one index entry and one message for each of 12 fragments.
