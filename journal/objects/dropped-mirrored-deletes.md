# Deletes never reached the replica, and a switch revived them

**Found by** a model tester.

**Symptom.** A delete was dropped after a governance bypass, when a retention ended later at the replica, and in a gap of the queue. `failback` exited with 0, and the new primary served the versions.

**Cause.** The receiver took `AccessDenied` as final. A backfill did not look for extra versions, and a failback checked only `failed`.

**Fix.** A refused delete [stays queued](one-version-stopped-replication.md), and takes no permit while the version is locked. A replica's backfill asks the primary about each version that only it has. The primary's 404 states the time of a client's DELETE if its mark lists one, and the replica then mirrors that. Any other such version is `absent_at_source`, which stops a failback and raises `replication_differs`.

**Rejected.** Passing the bypass on: a version that is locked at the replica must stay.

**Cost.** A batch with extra versions waits 10 s for deletes in flight. A lost expiry, or a delete beyond the mark's limit, needs a DELETE at the primary.

**Test.** `TestMirroredDeleteFollowsEndOfRetention`, `TestBackfillRepeatsLostDeletion`, `TestBackfillReportsVersionThatNoClientHasDeleted`, `TestFailbackCommand`.
