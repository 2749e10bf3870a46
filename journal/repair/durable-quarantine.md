# Corrupt copies were found and then forgotten

**Found by** two model testers independently.

**Symptom.** After damage to a region of one disk, `verify` found about 9,000 corrupt copies. Repair rebuilt 4,096, and `status` said `ok` with the rest at 2 replicas.

**Cause.** A device remembered 4,096 addresses in memory, and stored as many only when the auditor next ran. It dropped the others, so surveys counted them as live.

**Fix.** The quarantine is now a set in the device's index, written when a read finds the damage, and consulted by every inventory. It has no limit, and keeps its
stored format. The daemon cycles through it until it has every key, so copies that cannot be repaired hide no others. A device that starts with a quarantined copy
is surveyed as after a crash, so the health is not `ok` before its daemon has seen them.

After that, `verify` still counted a dozen corrupt copies of complete objects. They were surplus copies in the trash, which `locate` omits and
repair never replaces. `verify` now omits them too.

**Rejected.** An unbounded set in memory would take over a gigabyte for a device of 15 million damaged replicas.

**Cost.** While a device has a quarantined copy, each copy in an inventory takes one more index lookup, and each restart a survey. A corrupt copy in the trash counts for both.

**Tests.** `TestEveryCorruptCopyIsRebuiltAfterRestart` and `TestQuarantineOfFullDeviceIsDurableAndListedToBothRoles`.
