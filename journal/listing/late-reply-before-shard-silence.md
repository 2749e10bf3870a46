# Writes failed when a shard answered late and then fell silent

**Problem.** On 14 machines, 18 of about 260,000 writes failed while a dead node was being removed. The logged errors that name the listing index all came
within one second, from five buckets.

**Wrong guess:** that a shard refused updates while its partition finished a move. The moves had been finishing for 100 s without an error.

**Evidence.** Times are seconds of one minute.

| Time | Event |
|---|---|
| 31 to 48 | The hypervisor takes 50 to 75% of one host's CPU time. From 32 to 44, its disk finishes 43 writes, instead of about 1,200 per second. A second host has been stalling for 90 s, and a third is dead |
| 31.2 to 31.8 | The writes that will fail begin to wait for their shards |
| 32.6 | The device reports its stall, and gives up its ballots |
| 36.8 to 37.8 | The writes fail as overloaded, and others are refused. No such error follows, although the stall lasts 10 s longer |

**Cause.** A write fails after 6 s, and succeeds without an entry once its shard has been silent for 5 s. These two clocks start at different times. A stream has one request in flight.
If a slow coordinator answers that request 1.6 s late and then fails, the writes that queued meanwhile reach 6 s while the silence is below 5 s. So a failing shard
counted as overloaded. A last reply at 32.8 explains both ends of the window. The logs name no shard's coordinator, so this link is inferred.

| Option | Errors in 200 scripted writes, after outages of 5.5 s and 20 s |
|---|---|
| No change | 28 and 55 |
| Count the silence from the start of the write | Not built: a write would succeed without an entry although its shard has answered within 5 s |
| Let every write wait 9 s | Not built: a shard that is overloaded would queue 60% more writes before its first refusal |
| **A shard that has been silent for 2 s is not overloaded; its writes wait up to 3 s longer** | Chosen: 0 and 0. The condition for success is unchanged |

The extension includes 1 s for a shard that returns, because the first request after failures carries no entry. Its limit keeps the answer within the gateway's 10 s:
see [the failed attempt](overloaded-shard-counted-as-failed.md) without one.

**Cost.** Such a write waits up to 9 s. One whose shard answers more than 3 s after its start, and then falls silent, can still cause refusals or fail.

**Tests.** `TestLateReplyBeforeSilenceFailsNoWrite`, `TestLateRefusalsFailWriteBeforeGatewayTimeout`. Not repeated on the machines.
