# Open: an unused cold ring stays

A model tester found this on the unchanged binary of 98c747e1. It loses no data. No fix has been tried yet.

| Bug | Cause | Plan | Expected failure |
|---|---|---|---|
| A twelfth node creates the cold ring, and the cluster can then never shrink below 12. | No transition drops a ring. | Drop a ring that no bucket or storage class has used. | `TestUnusedColdRingPermitsARevocation` |
