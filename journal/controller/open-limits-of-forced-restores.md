# Open bugs of forced restores

Each has an expected-failure test. None has had an attempt in code, because each fix below changes a message or a transition, and those were frozen for the release.

| Bug | Found by | Cause | Direction | Test |
|---|---|---|---|---|
| A newer backup, restored 8 s after a rebuild under an older one, served 19 of 32 overwritten keys and 12 of 16 deleted ones | A model tester, on real processes | `register.scan_discarded` only reads. The former holders learn the rebuild's checkpoint later, in `reportChanges` | Raise their floors after the commit. `register.raise_floor` accepts only devices of the list, and a floor from before the commit would claim a checkpoint that may never exist | `TestRestoreOfAPlacementThatARebuildHasRead` |
| A [rebuild](rebuild-omitted-discarded-records.md) omits disks that are newer than the backup | A model, by reading | The catalog lacks their identities | Let such a device join with its data | `TestRebuildWithHoldersThatAreNewerThanTheBackup` |
| It omits devices that are down if every voter is emptied | A model, by reading | No voter has a promise that shows the move | Mark the order from the reports of other devices. Waiting in every rebuild blocks that of an ordinary lost quorum | `TestRebuildWithEmptiedVotersAfterADiscardedMove` |
| The tenant counter can be [below the IDs of lost tenants](bucket-ids-from-disks.md) | A model, by reading | No disk reports a tenant ID | Raise it together with the bucket counter | `TestForcedRestorePassesTheIDsOfEarlierRestores` |

All but the second were closed later by [refusals](../objects/refusals-for-open-losses.md).
