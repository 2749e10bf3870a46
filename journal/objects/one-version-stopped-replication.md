# One version stopped the replication of its bucket

**Found by** a model tester.

**Symptom.** A version that a policy denied, with a deleted KMS key, with an imported ETag that is no MD5, or with 8 KiB of headers stopped all later changes for good.

**Cause.** The receiver guessed whether an error was permanent. "Transient" failed the whole message, and "permanent" dropped the change.

**Fix.** The classification is gone. The reply names each failed key and deletion, and their events move to a second queue of the link, with its own delivery and backoff. They count towards the backlog and the lag. `importer.Protocol` keeps an older site from discarding them. A gateway now marks an imported ETag as opaque, and a copy omits a default `Content-Type` that exceeds the limit.

**Rejected.** The tail of the same queue: after a tripped breaker, each PUT would wait for all deferred deletes. A lag without deferred events: it would be 0 while a replica can read nothing.

**Cost.** Up to 4,096 deferred events are repeated every 5 s. A delete that a lock refuses keeps `target_behind` raised until then. An upgraded primary waits for the upgrade of its replica.

**Test.** `TestUnreadableVersionStaysQueuedAndDelaysNothing`, `TestSenderWaitsForOlderSite`, `TestSimulationWithLocksAndUnreadableVersions`, `TestFailbackCommand`.
