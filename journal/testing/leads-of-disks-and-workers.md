# The leads of the testers of disks and of workers

A model checked whether any of them loses data. None did.

| Lead | Result |
|---|---|
| Deletes are admitted by the hard disk's space, and can fill the flash | No loss, in one run of five nodes. 4,033 deletes took two flash drives to 0 bytes. After a kill and a start on full flash, those stayed deleted and the other 500 objects were intact |
| A read-only remount of the hard disk stays unnoticed | Refuted in the same run: the device was offline after 7 s |
| A flash that its index has filled refuses writes after the deletes | Its tombstones stay for up to 15 minutes. With a short retention, writes resumed in the script of the [shared flash](../storage/shared-flash-stayed-full.md) |
| Relocations without an `index_directory` log no header | [Fixed earlier](../storage/index-recovery-dropped-upgraded-copies.md) |
| The original flash returns after its image | The reuse of IDs was [fixed earlier](../storage/open-reused-container-ids.md). By reading, `checkContainer` also finds holes by the allocated size, unless dead records hide them. Such a copy fails its checksums, so reads skip it and the audit repairs it |
| A blob file behind the migration's pass stays | [Fixed earlier](../storage/migration-end-was-not-logged.md) |
| A hung hard disk delays a PUT | A delay. Not run |
| The five leads about transitions | Read, and not run. A transition only adds copies until one update checks its permit, its fence and its exact version. So a tripped breaker, a lapsed permit, a raised fence, superseded pages and a dropped backlog entry cost time, space or a 503 |
