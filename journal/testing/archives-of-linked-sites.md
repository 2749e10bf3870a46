# Archives of linked sites

The archives of `test/formats` had no SSE-C or SSE-KMS object, no queue with a backlog, no open import and no link. A model added two archives that have them,
each with two clusters of five nodes that were killed: one from the fourth release, and one from this one. The second also has a deferred delete.
`TestEarlierSitesOpenWholeAndResume` found no bug in opening either.

| Problem | Decision | Rejected |
|---|---|---|
| Nodes call the stored addresses of targets and links as soon as they start. | Those have port 0, and the test sets new ones. The dial error shows that the stored credential was unsealed. | The port of a mock, which another process can have later |
| A new address of a link starts a backfill, which would hide a lost backlog. | The replica reaches the primary through a proxy that refuses listings, until both are equal. | Checking only that the queue drains |
| The expected events must come from the archive's release. | A third target was reachable while the archive was written. | Predicting the sequencers |

Both archives passed 10 of 10 runs on 2 cores, in 16 to 28 s each, and one run each with a build whose clock was 800 days ahead or 400 days behind.
They lack a second retention, which S3 cannot show before the first one ends, a NATS target, and a failover in progress.
