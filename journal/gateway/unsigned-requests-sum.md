# Unsigned downloads excluded every signed tenant

**Found by** a model tester.

**Symptom.** 85 slow downloads of four tenants' public cold objects made a fifth tenant's requests get `SlowDown`.

**Cause.** The unsigned account of each bucket owner could take three quarters of what was left, and nothing limited their sum.

**Fix.** All unsigned accounts leave an eighth of the capacity that signed requests do not hold. One alone still gets three quarters.

**Cost.** Several busy public buckets get at most seven eighths of a gateway.

**Test.** `TestUnsignedRequestsLeaveCapacityForSignedOnes`.
