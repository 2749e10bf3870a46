# A hung read stopped its node's heartbeat

**Found.** A model tester hung the reads of one of two disks and restarted another node. The whole node was marked down.

**Cause.** An accept reads the disk under the replica's mutex, which the heartbeat took after a device event.

**Fix.** The heartbeat reads a copy of the two versions that it needs. The monitor of replicas still takes the mutex, and waits until the
[watchdog](hung-disk-unreported.md) ends the read.

**Cost.** One more uncontended lock for each batch.

**Tests.** `TestChangedReplicasAreListedDuringHungRead`.
