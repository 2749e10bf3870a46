# A working node stayed marked unreachable

**Found by:** A model tester.

**How it showed.** After a wrong address was corrected and the cluster restarted, `status --wait` never passed.

**Cause.** A start clears `IsDown` but not `IsUnreachable`, and the leader cleared the second only together with the first.

**Fix.** The leader clears the mark whenever a peer's probe is answered. That changes no state transition, and also heals a mark that an earlier release left.

**Test.** `TestUnreachableMarkEndsAfterAStart`.
