# An append-only key replaced the parts of other uploads

A model tester replaced part 1 of the root key's upload with an append-only key. The owner completed with the ETags from ListParts, and an existing
object got the other key's bytes.

**Cause.** Only operations that create an object got the no-overwrite condition.

**Fix.** A part of such a key is refused if the object exists, or if the part exists with another MD5. The coordinator repeats the second check in the
update.

**Cost.** Two more reads for each such part. The key cannot change a part of its own upload either. A coordinator of an earlier release skips its
check, which leaves only a race.

**Test.** `TestGateway/append-only-parts`, `TestMachineKeepsPart`.
