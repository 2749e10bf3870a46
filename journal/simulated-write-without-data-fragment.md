# Open: two simulated cold writes succeeded without a running holder of one data fragment

**Found by** a model's run of 50,000 seeds from 1,800,000,000, at 6efadd4d. It has not been shown on real processes.

**Symptom.** The write rule check fails for seeds 1800023865 (a part; 11 fragments, and the disk of fragment 4 had lost it once) and 1800040317 (a PUT; 10 fragments).
Every fragment was stored, but no holder of one data fragment had served within `MaxReceiptAge` before the record was chosen.

**Cause.** Unknown: it may be the system or the check. Nothing was tried. Start with `confirmReceipts`, which accepts answers for `MaxReceiptAge` plus its page timeouts.

**Test.** `TestSeedsThatBreakTheWriteRule`. A change of timing makes these seeds replay differently, which is no fix: diagnose them at 6efadd4d.
