# Three wrong reports of `status` that remain open

Models found them by reading and in a measurement. Each now has a test that is expected to fail. A model designed the fixes below, and had no time to build them.

| Symptom | Cause | What a fix needs | Test |
|---|---|---|---|
| No finding after a recovery that omits a recovery key which only objects use | Nothing records the fingerprints of earlier recovery keys | A list in the controllers' state, filled by rotations, backups and starting disks, and a way to retire a key that no object uses | `TestMissingMasterKeyRefusesRequestsUntilItIsRecovered` |
| A cold blob without its anchor and without any fragment is not counted as lost | The hot survey leaves it to the cold one, which finds no trace of it | After a rebuild or restore of a cold partition, a survey of all hot partitions that checks anchors | `TestBlobWithoutAnchorAndFragmentsCountsAsLost` |
| Degraded objects on a healthy cluster | A holder that misses an inventory counts as lacking its copy. The estimate also counts transitioned objects under their bucket's policy. | A separate count of unconfirmed objects in each survey, and bucket volumes by class | `TestObjectWithASlowHolderIsNotCountedAsDegraded` |
