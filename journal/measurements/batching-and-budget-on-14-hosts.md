# Batching of uncached reads on 14 separate hosts

**Question.** With one reader for each record, does batching up to 1,400 uncached index blocks a second still lengthen the tail on separate hosts,
as it did with three readers? And does the background budget protect the clients of full nodes during a repair? One machine cannot answer either:
its nodes share cores, and its round trips take microseconds. 14 hosts are the fewest that hold cold objects and can lose a node.

**Answer.** Batching saves a third of a node's CPU time and adds about 13 ms to a p99 that stays below 50 ms, so the threshold stays at 1,400.
The budget does not hold the p99 during a repair: it tripled.

A model made one run of `1bcd1c3f` with [`fleet.sh`](../../docs/scaling.md#repeating-the-run): 14 virtual hosts of 4 cores and 3 GiB, 70 million seeded objects,
and 6,720 operations per second. The network is a tunnel on the same cores, with a round trip of 2 ms. An uncommitted change read `maxUncachedReadRate` from a file,
so that the thresholds could alternate without a restart. Each load took 20 s, in this order. No request failed, and no answer was wrong.

| Threshold | Node CPU, µs per operation | p50; p99, ms | p99 of cold PUT | Removed copies per operation | Disk reads per GET |
|---|---|---|---|---|---|
| 1,400 | 1,211 | 8.6; 39 | 60 | 0 | 1.6 |
| 400 | 1,794 | 6.2; 26 | 39 | 0.02 | 1.9 |
| 1,400 | 1,215 | 8.4; 39 | 60 | 0.01 | 1.8 |
| 400 | 1,842 | 5.9; 27 | 50 | 0.53 | 2.4 |
| 1,400 | 1,603 | 7.9; 49 | 79 | 2.00 | 4.1 |
| 400 | 1,991 | 5.7; 32 | 52 | 1.37 | 3.5 |
| 1,400, on 13 sampled nodes | 1,193 | 7.8; 34 | 51 | 0.15 | 2.1 |

Collection came in one wave, so only the second and third rows compare equal work. Each removed copy costs about one disk read. A log write takes 0.9 to 1 ms with batching
and 0.5 without, because the poller notices its end late. A node's version tables took 215 MiB, and the largest node 1,085 MiB.

## A repair

One host was destroyed and removed during 90 s of the same load. The p99 was 121 ms, and that of cold PUTs 232. No request failed. About 460 of 5,187 moves
had ended after 50 s; the run did not wait for the rest. With 13 nodes each has 20 times the repair work that it has at full size.

`ringstore trace --slower-than 50ms` recorded 11% of the requests. PUTs had 75% of their time, and no node more than 10%. The handlers of `blob.put` and `register.accept`,
which wait for a commit, had 31%, and transit 34%. So the clients' commits probably wait behind those of repair, which the budget does not count as disk time.

The nodes' counters of this load are missing: the run collected them before the generators had ended. `collect` needs a step of its own.
