# A due current version kept all older versions in the trash

Found by a model tester, by reading, and reproduced on real processes.

- **Symptom:** after a cancelled purge, with only an `Expiration` rule, `trash restore` failed and left all four versions of a key in the trash. No rule applied to three of them.
- **Cause:** `planRestore` left the due current version in the trash, and no older version may take its position.
- **Fix:** the due version returns if an older one can return only below it.
- **Cost:** it is readable until the rule hides it again, and the command does not name that rule.
- **Test:** `TestDueCurrentVersionDoesNotBlockRestoreOfOlderVersions`. `TestRestoreLeavesWhatRuleWouldExpireAgain` asserted the bug; its first rule now applies to all four versions.
