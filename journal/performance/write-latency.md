# The sequential waits of a write

## Problem

The cold PUT set the p99 of every benchmark: a median of 30 ms and a p99 of 60 ms on 14 machines with a round trip of 2 ms, at 480 ops/s
for each node. We added a timer to each wait of `53894c7`. Each cell is the median and the p99 in ms at one node, from one run.

| Wait | 14 machines | One busy machine, saturated |
|---|---|---|
| Recent version | 0 once the ballot is cached | 0; 7 while ballots are being learned |
| 6th fragment | 4.3; 7 | 2.9; 8.3 |
| 10th fragment | 5.9; 10.4 | 4.1; 9.8 |
| 8 data and 2 parity fragments | 7.8; 21.8 | 5.5; 19.2 |
| 12th fragment, for which the PUT waited | 8.6; 22 | 6.0; 22.0 |
| Queue of the key | 0.1; 2 | 0.1; 5.5 |
| Accepts | 6.5; 18 | 4.7; 13.7 |
| Listing feed | 3.5; 8.8 | 1.0; 7.6 |
| The three rows above with the trip to the coordinator | 13.7; 34 | 7.0; 21.9 |
| Whole cold PUT at the gateway | 22.9; 49 | 14.0; 36.2 |

A hot PUT has the same waits without the fragments.

## The listing feed

| Option | Consequence |
|---|---|
| **A hint during the accepts; a page reads the records of hinted names** | Built. It needs no state that only the sender has, so a hint survives a handover, a split and the death of its Feeder. |
| Send the entry during the accepts, and confirm it later | The shard would log entries that may never be chosen. |
| The gateway sends the hint with the fragments | The shard would not know which version ends it, for up to 20 s. |
| A Feeder registers once, and each page asks all registered Feeders | No call for each write, but up to 240 for each page, and one paused node delays all pages. |

The plain form of the first option costs a sparse stream three calls for each write (hint, entry, poll) where it had two. So the entry waits 200 ms
for the next hint. If none comes, it travels alone and the shard answers after its commit, which replaces the poll.

The model is `TestHintsHideNoWrite`: the production Feeder and shards on model partitions, with splits, merges, elections and slow proposals.
It passed 1,200 seeds, and finds a hidden write within 12 seeds without any one of eight rules.

## The slowest fragments

**Wrong guess.** The plan was to go on at 8 data and 2 parity fragments. The table shows that this gains 0.8 ms at the median and nothing at the
p99, because the slowest of 8 is nearly the slowest of 12. The tail halves only if *any* two devices may be late.

Any 10 fragments survive two losses, and the promise names the data fragments only for the moment of the reply. So the record is proposed
at the 10th receipt, and the other two overlap the commit. The price is one new outcome: a further fault between the two can give a 503 for a
version that exists with 10 fragments. A write that loses its quorum midway has the same outcome.

| How the coordinator learns of the last two receipts | Cost for each cold PUT |
|---|---|
| Not at all | A survey: up to 17 calls, shared by the changes of a partition |
| A message that counts only if it precedes the end of the round | One call, and a survey for roughly every eighth write, and for every later write of its key |
| **A report after the commit, which the coordinator awaits for 5 s** | One call without a disk write. None if a handoff was used. |

The coordinator accepts 10 arbitrary fragments only if *every* receipt that it is given counts. Otherwise a void receipt of a data fragment
would pass there, and the gateway would still count it for its answer. `TestCommitRuleSurvivesTwoLossesAndKeepsWriteRule` enumerates all cases.
The simulation's oracle already required 10 fragments when a record is chosen, and now also 8 data and 2 parity fragments at each answer.

The first version also committed pages and manifests early. Two simulation seeds failed, because the oracle reads a page from its data
fragments at the moment it is chosen. Those writes are rare, so only the bodies of requests commit early.

## Results

On two groups of 14 machines at 480 ops/s for each node, with one run of 20 s in each group. Cells are the median and the p99 in ms. The p99 of one
build varies by about 10 ms between runs. The two later builds also contain other changes of the same hour.

| Build | Cold PUT | Hot PUT | Node CPU, µs per operation |
|---|---|---|---|
| `53894c7` | 31.2; 54 and 35.3; 64 | 21.6; 44 and 22.9; 44 | 1,082 and 1,073 |
| With hints | 31.0; 82 (a disturbed run) and 32.6; 57 | 17.3; 52 and 19.6; 39 | 1,128 and 1,108 |
| With hints and the early commit | 23.0; 40 and 28.7; 53 | 15.4; 31 and 19.3; 41 | 1,134 and 1,103 |

On one busy machine with data on tmpfs, `df49889` ran three times for 5 s, alternating with a build that has both changes turned off.

| | Off | On |
|---|---|---|
| Archive: cold PUT, median | 10.1, 11.8, 11.8 | 8.1, 7.6, 8.6 |
| Archive: cold PUT, p99 | 31.7, 35.3, 29.2 | 24.5, 25.9, 27.7 |
| Archive: hot PUT, median | 5.7, 6.5, 6.6 | 4.9, 4.5, 5.3 |
| Archive: cold LIST, median | 5.2, 5.6, 5.8 | 7.0, 6.7, 7.1 |
| Archive: cold LIST, p99 | 16.8, 21.4, 16.3 | 21.3, 22.9, 29.2 |
| Archive: µs of CPU per operation | 491, 545, 502 | 509, 511, 497 |
| Sequential PUTs of 64 bytes, 512 connections, per second | 57,400; 62,700; 74,200 | 55,500; 58,800; 69,100 |

So LIST pays for part of the gain, and its p99 is now about that of the cold PUT. If it becomes the limit, a page could ask the Feeder for a hinted entry
in one round trip, where the read of a popular key takes two. A saturated load of tiny PUTs lost 3% to 7%, presumably because each key travels twice.
Without a warm-up, its slowest request also rose from under 90 ms to 350 to 570 ms. Timers found no such wait in the write path, and it ends
with a warm-up of 1 s, so it is probably the first request of a new connection.

## A spare voter (rejected)

The accepts still wait for the slowest of five. The prototype `40943ef` gave each cold PUT of one saturated local run one of three policies.

| Policy | Accepts: median; p99 | Whole PUT: median; p99 |
|---|---|---|
| Five voters | 5.5; 18.7 | 12.6; 31.6 |
| Six voters | 4.3; 10.7 | 11.5; 30.5 |
| Five, and a hedge at the mean plus 1.5 deviations | 5.4; 13.7 | 12.6; 30.1 |

The sixth voter costs a call, a commit and the removal of its record, and ends the deferral of checkpoints. It was not measured on separate machines.

## Fragments in the Accepts (rejected again)

[The earlier entry](small-cold-objects.md#put-fragments-in-the-accepts-rejected) named a variant to try: fragments 0 to 4 travel in the Accepts, and only all five
primaries can choose the record. A new coordinator is then blocked if every primary that answers holds the record, and fewer than 8 fragments are left.
We enumerated the sets of holders, failed devices and late puts.

| Of the 7 other puts, late at the proposal | Blocked with 2 failed devices | With 3 | With 4 |
|---|---|---|---|
| 0 | 0 | 0 | 0 of 15,345 |
| 1 | 0 | 0 | 9,625 of 107,415 |
| 2 | 0 | 8,190 of 143,220 | 37,065 of 322,245 |

So the variant is safe only if it waits for the slowest of 7 puts, and then for the slowest of 5 Accepts with no hedge. It would save 2% to 4% of the CPU
(from the skeleton's runs) and no round trip, give back the gain in the tail, and not apply to a partition with a dead primary.

A single round needs more. Each record would have to carry its predecessor, and a quorum that holds a record would no longer prove it chosen,
on which reads, merges, checkpoints, recoveries and garbage collection rely. Positions 9 to 11 would need promises. It would save about 6 of 23 ms
on the machines above, and is the only way left to remove a round trip. It was not modelled.

## Not changed

| Candidate | Finding |
|---|---|
| The background cost of 12 fragments | With `checkpoint-interval` and `trash-retention` at 4 s and only cold overwrites, both removals took 7.8% of the node CPU (one run on an overloaded machine). Cold PUTs are a quarter of the archive's CPU, so 2% is the most to gain. |
| Fences of popular keys | In that run each overwrite caused about one `register.raise_fence`, because its write ID had left the record. By calculation that is 2.5% of the calls of a saturated archive with default settings. A holder could instead wait 60 s, after which later writes have raised the fence. |
| Reports of receipts inside the next update to that node | 0.055 of 4.4 calls for each operation. With 240 nodes the next update is 2.4 s away. |
| One digest in a fragment's header instead of 12 | 88 bytes, twice: 5% at the archive's mean size, by arithmetic. A node could then no longer check a rebuilt fragment against the upload. |
