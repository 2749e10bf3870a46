# Few processors, and batching at the receiver

At 480 ops/s per node an operation cost 1,950 µs of CPU, mostly for waking threads. One processor that polls once per
millisecond cost 1,130 µs, but more than doubled the p99 on separate machines.
