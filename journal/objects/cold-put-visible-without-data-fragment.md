# A small cold PUT became visible without all data fragments

**Found by** a model's reading of the code, and reproduced by a model tester.

**Symptom.** On 12 nodes under cold PUTs of 20 KB, two nodes hung, and the gateway then lost the others. Some PUTs got 503
`ServiceUnavailable` but were readable afterwards, from 10 fragments that lacked a data fragment.

**Cause.** To shorten a PUT, the gateway committed the record once any 10 fragments were durable, and met the write rule only before it answered.

**Fix.** The early commit is deleted, with the report of late receipts (method 56 of `register`) and the coordinator's wait for it. The coordinator
requires the write rule. A gateway of the previous release that commits early is told that copies are missing, adds them, and repeats the write.

**Cost.** A cold PUT of up to 1 MiB again waits for its slowest prompt fragment before the record's round starts.
[write-latency.md](../performance/write-latency.md) has what the overlap had saved.

**Tests.** `TestColdPutWithoutDataFragmentHasNoEffect` and `TestColdPutCommitsAfterItsSlowestDataFragment`. They replace two tests that required the old behaviour.
