# A refused retention dropped a legal hold at both sites

**Found by** a model tester.

**Symptom.** If the retentions of the two sites differed, a later hold and later tags never reached the replica. A planned switch then copied the old values back, and the version could be deleted.

**Cause.** One edit carried tags, retention and hold. The coordinator refused all of it for a shorter date or another mode, and the receiver confirmed the event.

**Fix.** The coordinator merges each field (`machine.MergeMode`), and refuses no merge. It keeps the later date of each mode. If the GOVERNANCE date is the later one, it is stored beside the COMPLIANCE retention and applies after it. `Source.EditedFields` lets an import follow the lock of a version whose tags a client has edited, and the reverse.

**Rejected.** The stronger mode with the later date: that is an irrevocable retention which nobody has requested.

**Cost.** Two fields in each lock, and one in each imported version. A shortened retention stays longer at the other site, and is a difference. Before cluster version 5, a merge that needs two dates fails and says so.

**Test.** `TestImportMergesEachAttributeSeparately`, `TestMergedRetentionsEachKeepTheirModeAndDate`, `TestSimulationWithLocksAndUnreadableVersions`.
