# A failback ignored the lock of an expired version

**Found by** a model tester.

**Symptom.** The old primary had a legal hold on a version that the new one had expired. The failback failed late, and its repetition after `trash restore` released the hold at both sites.

**Cause.** The adoption compared the tags of such a version, but not its lock, and confirmed the edit. The old site then followed the restored, earlier status as a replica.

**Fix.** A version that is locked at the old site returns with its lock. If no later version is left above it, it is a conflict, because it would be current.

**Cost.** A version also returns if only the new primary had released its hold.

**Test.** `TestFailbackReturnsExpiredVersionThatIsLockedAtFormerPrimary` and `TestAdoptionMakesNoLockedOverwrittenVersionCurrent`.
