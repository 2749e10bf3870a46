# One tenant's listings reset another tenant's slow uploads

**Found by** a model tester, without a fault. The fix of [trickling transfers](trickling-transfers.md) caused it.

**Symptom.** `rclone check --checkers 64` made a gateway close 37 of 100 uploads that ran at 100 KiB/s each.

**Cause.** Each listing reserves 14 MiB, so some queued for milliseconds. Any wait closed transfers below 200 KB/s.

**Failed attempts.** The first fix still closed a connection at once if a single call took 5 s. A second model tester showed that this truncated
19 of 56 downloads, which write 1 MiB in each call. The second fix closed one at once if 256 requests waited, and a third model tester
reached that with 512 checkers.

**Fix.** A transfer is closed only for a request that has waited 5 s.

**Cost.** A request can wait 5 s for the memory of stalled transfers. If 512 wait meanwhile, further ones get `SlowDown`.
In one run of a fourth model tester, 7% of the listings on 580 connections were refused for as long as another tenant stalled 64 cold downloads.
The second release refused 6% of them, for lack of slots.

**Test.** `TestOnlyLongWaitAbortsTransfer`. The testers' scripts now keep all uploads and downloads.
