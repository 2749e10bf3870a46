# One tenant's listings reset another tenant's slow uploads

**Found by** a model tester, without a fault. The fix of [trickling transfers](trickling-transfers.md) caused it.

**Symptom.** `rclone check --checkers 64` made a gateway close 37 of 100 uploads that ran at 100 KiB/s each.

**Cause.** Each listing reserves 14 MiB, so some queued for milliseconds. Any wait closed transfers below 200 KB/s.

**Fix.** A transfer that advances is closed only for a request that has waited 5 s. A silent one is still closed at once.

**Cost.** A request can wait 5 s for the memory of trickling transfers.

**Test.** `TestBriefWaitAbortsOnlySilentTransfer`. The tester's script now keeps all 100 uploads.
