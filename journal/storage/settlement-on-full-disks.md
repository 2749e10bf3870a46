# Reads without a primary failed on full disks

**Found by:** a model tester, in the unreleased settlements.

**How it showed.** Deletes had used their share of full filesystems. After one node stopped and a tenant was created, about half of all GETs got 503.

**Cause.** Such a read waits for a settlement, whose batch could not use the space that is kept for reads.

**Fix.** A settlement writes nothing if its ranges are stored already, and otherwise uses that space.

**Test.** `TestReadWithoutAPrimaryAfterDeletesHaveUsedTheReserve`.
