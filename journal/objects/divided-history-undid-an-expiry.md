# A failback revived an expired version of a divided history

**Found by** a model tester, with 520 keys of 10 versions on two real sites.

**Symptom.** Two keys that were empty at the new primary served an old version, and the command exited with 0.

**Cause.** The sender cut whichever key crossed the size of a message. The receiver took the last version of the first part for the current one, and undid its expiry.

**Fix.** Only a history that exceeds a message is divided, and each part names the next write. The parts also overlap by 64 versions: by another tester's reading, the first version
of a later part was positioned by its date alone, which a clock offset can put below an older one.

**Cost.** One field in the sites' unreleased protocol, and some smaller messages.

**Test.** `TestOnlyHistoryAboveOneMessageIsDivided` and `TestHeadOfDividedHistoryUndoesNoExpiry`.
