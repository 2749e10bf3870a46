# Open: one tenant's slow downloads limit another's transfers

**Found by** a model tester, on real processes, in two runs of two.

**Symptom.** While one tenant read 64 cold objects at 400 KB/s each, 8 of another tenant's 24 cold downloads got `SlowDown`.

**Cause.** A cold download reserves 24 MiB until it ends. The first tenant holds its three quarters of 2 GiB, and the second may take three quarters
of the rest, which is 384 MiB. Only stalled transfers are aborted.

**Failed attempt.** A build aborted any transfer of the larger tenant that was older than 5 s. All 24 downloads of the second tenant then started,
but 10 of the first tenant's were cut off after their 200. That trades a refusal that clients retry for a broken transfer, which has no time limit.

**Not built.** A download could return its memory between extents and queue again. It cannot be refused after its 200, so that wait would have no bound.

**Why admission alone cannot fix it.** Suppose that a tenant holds a share s of the memory in transfers that advance, and n others arrive. Without cutting a transfer they get at most 1 - s together.
An equal share for each needs s <= 1/(n+1) before they arrive, so a sole tenant could use almost nothing. Granting more than is free gives up the bound on memory.
What remains is a download that frees its read-ahead while its client is slow, and stays charged to its tenant in full. That changes the reader of blobs, and was not built.

**Test.** `TestSlowTransfersRefuseAnotherTenantBelowItsFairShare`, an expected failure.
