# Request traces

**Problem.** At full size the p99 was 285 ms, and only correlations between hosts suggested why: histograms show neither which round of a request was late, nor which node it waited for.
The gateway's histogram also began at the handler, so it missed a gateway that lacks CPU time. [tracing.md](../../docs/tracing.md) describes the result.

## Finding a request's trace

The layers below the gateway take no context, and a request passes through about ten of their interfaces.

| Option | Cost | Verdict |
|---|---|---|
| A parameter through `object`, `listing`, `register`, `blob` and `quorum` | Dozens of signatures, and each new path can forget it | Not built |
| The goroutine ID from `runtime.Stack` | It formats the whole stack for each call. Not measured | Not built |
| Match all calls to requests by partition and time | Ambiguous for popular keys, which are the interesting ones | Used only for proposals |
| **The address of the goroutine's profiler labels** | Two `go:linkname` declarations, which the runtime promises to keep | Chosen |

The hooks of a request with 5 calls take **46 ns** without a subscriber and allocate nothing, which a test asserts. That is 0.01% of the cheapest request's 424 µs, and far below what a cluster benchmark resolves.
With a subscriber they take 3.2 µs.

**A wrong guess:** that tasks inherit the labels. Goroutines do, but `Runtime.Go` reuses the transport's workers. The first version passed its tests and showed no `blob.read` in a download of 128 MiB,
whose time all counted as the gateway's. The runtime now passes the labels to each task, and clears them for the workers that a request happens to start.

## What a span is

A tree of all calls would leave the critical path to the reader, and grow with the object. So the hook is in `Fanout.Wait`, which knows the reply that ended a wait, or the call that was pending at a timeout.
A span gets only the time after the previous one. The spans therefore add up to the request also if its tasks run concurrently, and can be summed by device without a list of intervals.
In a pipelined transfer, a call gets the time since the previous span even if the gateway was computing meanwhile.

A proposal serves several requests, so no request ID travels with it. The coordinator records its waits, and the command matches them by node, partition and time.
It estimates each node's clock from its fastest recent poll. Asking the coordinator after each slow request would have added calls exactly when the cluster is slow.

The command polls, because the transport has no streams and a gateway process accepts no calls. A poll also renews the subscription, so a killed command leaves nothing behind.

## Checks on real processes

| Case | Result |
|---|---|
| One of 14 nodes is paused four times for 0.4 s and then for good, at 400 ops/s | 85% of the slow requests' time counts for that node, and 3.5% for the next. 55% is `socket`, which the old histogram did not show |
| `top --by key` on 60 nodes at 500 ops/s | It shows 499.8 requests/s in its first whole interval. The command takes 0.17 s of CPU time in 4 s, and 55 MiB |

## The tail of `dense-rate`

`trace --slower-than 20ms` for 12 s, with `PARTITIONS=16 RATE=1000`, on 4 cores of a busy machine that all 14 nodes share. Each column is one run, with version tables.

| | With collection | `PAUSE_REMOVALS=1` |
|---|---|---|
| Slow requests, of 12,000; p99 in ms | 2,943; 133 | 71; 22 |
| `socket` and `transit`, which here are waits for a core | At least 57% of their time | At least 40% |
| Handlers of probes, which read the index | 3.7% | Below 3.4% |
| Median scheduling delay of a node with a call above 8 ms | 3.2 ms | 0.6 ms |
| Largest share of one node | 10% | 16% |

On so few cores, collection makes the tail by taking them. It comes in bursts: 54% of the slow requests arrived within 2 of the 12 s, and all nodes were late together.

The full case on 32 cores ran at `123428f4`, with collection, alternately without and with `trace --slower-than 15ms`. That virtual machine waited 44 to 217 CPU seconds per run for its host,
so its latencies cannot be compared with those of other days.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Node CPU in µs per operation: without; with the trace | 1,383; 1,475 | 1,256; 1,292 | 1,210; 1,274 |
| p99 in ms: without; with | 121; 163 | 70; 88 | 61; 57 |
| Slow requests, of 80,700. None was dropped | 20,077 | 13,840 | 11,014 |
| PUTs, which are 21% of the requests | 70% of their time | 65% | 66% |
| Handlers of `register.accept` and `blob.put`, which commit | 33% | 27% | 21% |
| The same calls, unanswered until a hedge | 16% | 16% | 18% |
| `socket` and `transit`, at least | 36% | 43% | 46% |
| Handlers of probes, at most | 2% | 2% | 2% |
| Largest share of one node, against an even 7% | 11% | 8% | 9% |

**The tail has two halves: commits, and waits before a process reads its socket. Index reads are no part of it.** No single node is slow: in a tenth of a second with 10 or more late calls, 10 to 13 of the 14 nodes have one.
That fits what all of them share, the one disk and the host's cores. The trace does not divide a commit into its queue and its sync, so it cannot say whether collection delays commits in the node or in the disk.

Recording a seventh to a quarter of all requests cost 3% to 7% of node CPU time. That is near the spread of the runs, and each traced run also waited longer for its host.
