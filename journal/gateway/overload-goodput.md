# The goodput of an overload, and where a quiet tenant waits

**Problem.** At three times the peak, the goodput seemed to have fallen to about 40%, and a quiet tenant had 30 to 58 times its p99.

**The 40% were the metric.** The generator divides by the time until its last request ends. An [overtaken PUT](overtaken-writes-wait.md) waits 3 s for a next overwrite, which never comes after the load.
In 4 of 9 runs of 6 s the window so lasted over 9 s. The case now counts the whole seconds of the load.

`KEYS=20000 PEAK_WARMUP=3 DURATION=6 benchmarks/run.sh overload`, alternately on an idle machine with 32 cores. No request stayed unsent.

| Build | Goodput, % | Quiet PUT p99, ms; 3.0 to 3.6 alone |
|---|---|---|
| `b949e985` | 50, 64, 51 | 158, 100, 104 |
| `TCP_INFO` without allocations, a pooled error body, larger reads of a refused body | 54, 48, 58 | 105, 113, 117 |
| The same, with a lowest target latency of 25 ms instead of 15 | 55, 60, 64 | 122, 121, 109 |

**Both targets are missed:** 60%, and 4 times the p99. The cheaper refusals show no gain beyond the noise. The target of 25 ms overlaps both ranges and admits more
into the nodes' queues, so it was not kept. Delaying refusals gave 65 to 72% earlier, but only because the generator ran out of connections.

**Bound.** In one profile a refusal cost about 42 µs. Its write took a third of that, which on loopback includes the client's receive path. A request costs 300 to 350 µs at the peak,
so r is 0.12 to 0.14, and (1 - 3r) / (1 - r) is 67 to 73%. 80% needs a refusal of under 30 µs.

**The quiet tenant waits for a processor.** Its no-op probe, which calls no node and joins no admission queue, had a p99 of 18 to 23 ms: already 6 times its whole p99 alone.
In a trace on a busy machine, about 120 goroutines of one node were runnable on average. Go polls the network only when its run queues are empty, and has no priorities,
so each hop of a request waits for one round of all admitted work. No queue of tenants inside a node can change that. [Fewer slots](overload-isolation.md#the-bounds) trade it for goodput.
