# Safety results of earlier commits

Each result describes only the commit that it names. [safety.md](../../docs/safety.md) describes the checks.

## Results on separate machines

A model that wrote none of the store checked `b9dbde0` with the [audit](../../docs/audit.md), and with [`bench`](../../docs/bench.md) at 2,500 operations/s.
Two clusters of 18 virtual machines with 2 cores and 2 devices each had the same faults, once. One kept the default retentions, and the other had retentions of seconds.
**No check failed**, in these histories or in the 2.6 million answers that `bench` verified. Every key was read again after all faults.

| Fault | Operations | Acknowledged writes | 503s | Listings exact after (s) |
|---|---|---|---|---|
| Power loss of all nodes and controllers: 6 times, also during a recovery and a move | 45,314 | 15,190 | 0 | 11.7 |
| All nodes' filesystems filled, and a power loss while full | 17,569 | 3,666 | 3,058 | 2.1 |
| A two-way and then a one-way partition | 10,514 | 3,923 | 250 | 2.3 |
| Repeated ring changes while nodes pause and crash, and daemons pause | 24,046 | 8,937 | 0 | 2.8 |
| No controller quorum; then all controllers erased and restored | 61,580 | 23,713 | 0 | 2.3 |
| 2 to 5 nodes killed as soon as `can-stop` allows it | 32,186 | 11,112 | 0 | 3.9 |
| Disks of 2 running nodes replaced with half of the daemons paused; 2 others destroyed at `ok`, and removed | 55,154 | 20,181 | 0 | 2.2 |
| A node drained, and destroyed with 2 others at "safe to switch off" | 111,152 | 39,910 | 0 | 5.1 |
| Runbooks for disks, credentials, a controller, the trash and the restart of a zone | 119,998 | 45,893 | 0 | 3.9 |
| 6,000 more connections to 2 gateways | 10,946 | 3,876 | 63 | 1.3 |
| Total | 488,459 | 176,401 | 3,371 | |

The power loss dropped unsynced writes from the page cache, but no direct write. `TestPowerLossAtEveryCall` covers a disk's own cache and torn writes.
The [journal](../testing/promise-check-second-release.md) has the evidence for each promise, and what was not checked.

## Results at full count

One run each, with 240 nodes and 65,536 partitions per policy, on a 32-core AMD EPYC with 128 GiB that was busy with
other work. None found a violation. A run at this count uses up to about 18 cores.

| Scenario | Data on | Time | Checked operations | Counts |
|---|---|---|---|---|
| `stale-reconstructor`, at `dc483cc` | disk | 243 s | 16,445 | 239 daemons held while 10,525 partitions began to move; 502 stale requests refused; 0 copies lost |
| `returning-node`, at `dc483cc` | disk | 785 s | 144,351 | 120,000 stale objects collected; none revived in 186,529 reads and 1,361 listings |
| `misrouted-purge`, at `dc483cc` | disk | 410 s | 44,694 | 3,718 invalid and 41 misrouted requests refused; the breaker stopped 4 mistakes, each above 2,000 objects/s at its peak; all 39,837 trashed objects restored |
| `chaos`, 30 min, at commit `101c68b` | tmpfs | 1,864 s | 316,492 | 777 faults, of which 42 were old or empty disks; 25 rebalances; listings exact after 6.6 s |

At `7de2809`, 30 minutes of `chaos` on 20 nodes checked 295,636 operations through 160 faults and 42 procedures, without a violation.
