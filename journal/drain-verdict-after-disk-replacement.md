# Open: a drain is called safe while another node refills an empty disk

**Found by** a model tester, in 2 of 2 runs.

**Symptom.** Another node died during a drain. 1 s after it returned with an empty disk, `node progress` said "safe", and 11 to 14 of 40 sampled objects lacked a replica. Nothing was lost.

**Cause.** By reading, `findUnrepairedOutage` considers only devices that are down now. No fix was tried.

**Lead.** In 1 of 7 runs, some polls said "safe" while that node was still marked down.

**Test.** `TestDrainVerdictWhileAnotherNodeRefillsItsDisk`.
