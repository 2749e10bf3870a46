# A primary of the fourth release stalled at an upgraded replica

**Found by** a model tester, on real clusters.

**Symptom.** A client deleted a marker, and 4,500 changes later the version below it. Nothing arrived any more.

**Cause.** The replica made the marker's deletion wait for that of the version, and that sender repeats one window until all of it is applied.

**Fix.** The deletions of such a sender apply in their order.

**Cost.** Until the primary is upgraded, the replica can serve the version between the two deletions, as that release did. A locked version still stops the queue, and the changelog says so.

**Test.** `TestSenderOfBaseProtocolDeletesMarkerBeforeItsVersion`.
