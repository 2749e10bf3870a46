# Bucket logs are batched in the gateway's memory

A tenant could not see who had read its objects: only the operator had an access log.

| Option | Result |
|---|---|
| Queue each line durably, like an event | Rejected without a measurement. Every read would become a replicated write, and a queue's outage would have to block reads or lose lines anyway. |
| Ship the gateways' access log files | Rejected. The file is optional, and a gateway needs no disk. |
| Batch in memory, and write an ordinary object | Chosen. Amazon's logs are also best-effort. A crash loses lines without a count. |

**The delay is 5 s**, because it bounds what a crash loses. The price is up to 17,280 objects a day for each busy bucket and gateway.
A batch stays open until its tenant has a free write slot, so a slow target gets larger objects, and not a longer queue of small ones.

**A retry keeps its random key and has `If-None-Match: *`**, so a write with an unknown outcome leaves one version.
A refusal counts as final only after the catalog is refreshed, or a gateway that had missed a new policy would drop lines.

**Amazon's rules, not Ceph's.** The logging cases of ceph/s3-tests allow the service `arn:aws:s3:::LOGS/log/` without `*`. Ceph compares that with the
prefix, and Amazon with the object's key. Accepting the prefix would pass about 17 more cases, but the same policy would then
mean different things here and in Amazon S3. The expectation that the suite's 39 cases without Ceph's client extension describe Amazon's behavior
was wrong: they also expect Ceph's operation names, its error codes, and targets of another tenant.

**The requester is logged only with a valid signature.** The operator's log names the key that a request claims. In a tenant's audit log, that would let anyone
write lines under another's name.

**Tests.** `TestGateway/{logging-configuration,logging-gate,logged-lines,self-logging,log-permissions}`, the virtual-time tests of `accesslog`,
and `TestBucketLogging` in `test/clients`. The gateway's front end is outside the simulation.
