# One tenant's listings reset another tenant's slow uploads

**Found by** a model tester, without a fault. The fix of [trickling transfers](trickling-transfers.md) caused it.

**Symptom.** `rclone check --checkers 64` made a gateway close 37 of 100 uploads that ran at 100 KiB/s each.

**Cause.** Each listing reserves 14 MiB, so some queued for milliseconds. Any wait closed transfers below 200 KB/s.

**Failed attempts.** The first fix still closed a connection at once if a single call took 5 s. A second model tester showed that this truncated
19 of 56 downloads, which write 1 MiB in each call. The second fix closed one at once if 256 requests waited, and a third model tester
reached that with 512 checkers.

**Fix.** A transfer is closed only for a request that has waited 5 s.

**Cost.** A request can wait 5 s for the memory of stalled transfers.

**Later fix.** If 512 requests waited meanwhile, further ones got `SlowDown`. A fourth model tester saw that for 7% of the listings on 580 connections while
another tenant stalled 64 cold downloads. A queue behind another tenant's stalled transfer no longer counts as an overload. The tester's script
had 1,432 refusals before and none after. `TestStalledTransferCausesNoRefusalOfAnotherTenant` shows it.

**Test.** `TestOnlyLongWaitAbortsTransfer`. The testers' scripts now keep all uploads and downloads.
