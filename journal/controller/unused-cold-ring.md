# Open: a twelfth node makes 12 the minimum

**Found by** a model tester.

**Symptom.** A cluster without cold data grows to 12 nodes. `node remove` and `node revoke` are then refused, also for a stolen host, until a replacement has joined.

**Cause.** The scheduler creates the cold ring as soon as it can, and no transition drops a ring.

**Failed attempt.** 2b8d3cbd created the ring of a grown cluster at its first use. It was reverted, because another model tester showed two worse bugs on real processes.

- A backup of any size could then lack the ring. Its forced restore built another one, in which 5 of 16 partitions looked empty. 8 of 32 objects answered 404, and their fragments were removed.
- A gateway without controllers could not learn the ring from the nodes, and answered 503.

**Rejected.** Dropping an unused ring: a cold-class write involves no controller, so the proof needs a fence and a search of all devices, and a mistake loses objects.
Every running process would also have to expect a ring that disappears.

**Test.** `TestUnusedColdRingPermitsARevocation`, expected to fail.
