# A bandwidth limit refused an idle tenant for minutes

**Found by** a model tester. 3,000 downloads started under a limit of 1 MB/s, and left after 3 s. The tenant then got `SlowDown` for minutes, also under a higher limit.

**Cause.** Each download had reserved 64 KiB, however far ahead, and no reservation is returned.

**Fix.** A gateway reserves at most 6 s ahead. Further transfers wait in its own queue, which they leave with their client, and use the limit that the latest request has seen.

**Rejected.** A refusal by the counting node: a gateway of the previous release would take it for a grant.

**Cost.** During such a backlog the gateways, and not the transfers, get equal shares, and a download ends if its client has half-closed the connection.

**Test.** `TestTransfersThatHaveEndedLeaveNoBacklog`.
