# A readable object counted as lost, and was never repaired

Found by a model tester, and reproduced on real processes.

- **Symptom:** each replica of a 3 MiB object had one corrupt block, at different offsets. GET returned the right bytes. `locate` said `lost` and 503,
  repair added no copy, and the runbook told the operator to delete the object.
- **Cause:** surveys and repair counted and read only whole copies, while a GET chose a replica for each MiB.
- **Fix:** a read that has met a corrupt block and lacks copies continues one block at a time. An inspection reads an extent with too few intact copies in that way, and
  checks the digests from the upload. The object is then `degraded`, and repair replaces its copies. The advice for lost objects now asks for a GET first.
- **Unchanged:** a quarantined copy still counts for no redundancy, and confirms no removal.
- **Cost:** such a read makes one round trip for each 64 KiB. If the inspection's read times out, the object counts as `lost` until the next inspection.
- **Tests:** `block_recovery_test.go`, `TestObjectWithoutAnIntactCopyIsRebuiltFromBlocks`.
