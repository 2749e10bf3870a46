# Without controllers, hung reads used up a node's request limit

**Found by** a model tester, who hung the reads of one of two disks without a controller majority. After 50 s the node refused requests for its healthy disk too.

**Cause.** An accept holds `replica.mutex` while it reads the index. Probes and fetches waited for that mutex, where the storage layer does not count them. Without controllers, no timeout ends the read.

**Fix.** While its reads are delayed, a device refuses more than 1,024 concurrent probes and fetches, before they take the mutex.

**Cost.** One device lookup and two atomic additions for each probe.

**Test.** `TestFetchesAreBoundedOnlyBehindHungRead`.

## Other requests

**Found by** a second model tester, who reached the same limit in 35 to 60 s with listings.

**Cause.** `register.status`, like most handlers, waits for that mutex too. Lookups of one index block wait inside Pebble for a single system call, where the watchdog did not count them.

**Fix.** During one delay, `checkRoute` admits 1,024 requests to locked replicas, and answers the rest as an unreachable device would. `register.list_work` omits such replicas, and
`register.find_bucket` omits the device. `admitRead` also counts the uses of the index.

**Rerun.** Six nodes, no controllers, hung reads on a FUSE disk, 1,200 listings per second: after 50 s the node had 25,318 active requests before the fix, and 2,114 with it.

**Cost.** One `TryLock` for each request, and one `Status` if that fails.

**Tests.** `TestStatusRequestsBehindHungRead`, `TestNodeRequestsAreAnsweredDuringHungRead`, `TestLookupsOfOneHungIndexBlockAreBounded`.
