# Download windows that follow the client

Each cold download reserved three extents, 24 MiB, and requested them at once. So 64 players, also paused ones, made their tenant's further reads
wait 20 s for a 503, and a seek that delivered 64 KiB fetched 20 MiB.

## Design

| Question | Options | Choice |
|---|---|---|
| What does a blocked write hold? | A slice of its span pins at least 1 MiB, and 2,000 exceed a tenant's share. An interruptible write would change the HTTP server and TLS | A segment of 256 KiB in its own buffer. Decryption fills it anyway. Plaintext [costs one copy](../testing/downloads-and-traces.md#cost-of-whole-gets) |
| How is the rate measured? | Bytes per second of wall time collapse the window once the nodes take longer than it lasts | Only the time in the client's writes decays the window |
| What if memory is short after the response has begun? | A wait could end only in a truncated body | Read-ahead is optional, and one segment is always reserved |
| When are spans dropped? | A short timeout makes a player that reads in bursts fetch its bytes twice. A timeout for each write misses a client that trickles | After 5 s of the client's time since the request of the oldest span, or 1 s under contention |
| Which reads start small? | All: a ramp costs several serial seeks, and splits the extents of parallel ranges | Ranges to the end of the object, or above 64 MiB |

The send buffer of a socket takes several MiB, which would count as the client's progress, and hold gigabytes for 2,000 paused players.
`TCP_NOTSENT_LOWAT` bounds it. The alternatives in the table were not built.

## Result

`benchmarks/players.sh cold`, with encryption. The 14 nodes and the client shared 4 cores of a host with a load average up to 60. Three alternating runs:

| | Before | After |
|---|---|---|
| MiB read for a seek that is closed after 100 ms | 20.3, 20.0, 20.0 | 1.0, 1.1, 1.8 |
| Median first byte of 16 such streams, ms | 88, 76, 134 | 4.2, 4.2, 5.5 |
| The same without the 100 ms, so that the cores are saturated | 129, 147, 165 | 17, 17, 23 |
| Median first byte of one whole GET; of 16 | 16, 17, 22; 173, 180, 225 | 2.5, 2.0, 5.2; 135, 95, 100 |
| One whole GET, MiB/s | 904, 831, 605 | 693, 793, 497 |
| 16 whole GETs, MiB/s | 1,531, 1,350, 1,202 | 1,136, 1,280, 1,004 |

The last two rows suggest a loss of 15%, but one build varied by more between runs. With two clusters side by side, and the order drawn for each object,
one stream reached 541 MiB/s before and 544 after, and 16 streams 1,127 and 1,097. That is one run. Without the limit on unsent bytes it gave 581 and 1,104.
On emulated hard disks, two whole GETs reached 183, 197 and 218 MiB/s each before, and 235, 140 and 186 after. A quiet machine must settle both.

2,000 paused players resumed with correct bytes in two runs. A seek beside them had its first byte within 8 ms, and the gateway's peak resident size was 1.7 and 2.0 GiB,
of which the uploads and whole GETs before them had reached 1.1. 60 players at 50 Mbit/s played without a stall. Of 130, 59 stalled: they need about
three quarters of the rate that whole extents reached on those cores, and a fixed window of 6 MiB cost a quarter of the throughput.

A cold CopyObject of 512 MiB took 2.3, 2.9 and 3.1 s in chunks of 8 MiB, and 2.0, 1.9 and 2.8 s with the same stream.

## What failed, and what remains

- **16 whole GETs miss 15 ms for the first byte.** A first read of one block, which avoids the bulk connection, gave 100 ms too (`eba1c6a7`, one run).
  The saturated cores probably delay it, and not the connection.
- **Slow uploads still hold fixed reservations,** and can take another tenant's share.
- **Small spans cost more while a device is down,** because each one in the missing fragment reads 8.
