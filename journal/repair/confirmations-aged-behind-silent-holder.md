# Confirmed receipts aged during the wait for a silent holder

**Found by** a model, by reading. Reproduced in the simulation, not on real processes.

**Symptom.** One of the 12 holders of a cold blob was silent. The others confirmed their fragments at once, and two of them failed 100 ms later.
After its timeout of 1 s, the confirmation counted those two, although only 9 fragments were left.

**Cause.** `confirmReceipts` accepted answers as old as its timeout, instead of 500 ms.

**Fix.** After such a wait it asks again, without the silent holder.

**Cost.** One round trip in that case.

**Limits.** While a holder answers, but takes over 500 ms, the answers of the others are as old as its delay. Otherwise no write to slow holders could succeed.

**Test.** `TestAnswersExpireWhileAnotherHolderIsSilent`.
