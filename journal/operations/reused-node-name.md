# `can-stop` and `node revoke` overlooked a node whose name was reused

**Found by:** A model tester.

**How it showed.** After `node replace` with the same name, `can-stop` approved the stop of three of five running nodes. By reading, `node revoke` left the old host's credentials valid.

**Cause.** `FindNodeByName` returns only the newest holder of a name.

**Fix.** Both commands select every holder. Revoking only the older one was rejected: the command would report success while a stolen replacement kept its access.
Cost: to revoke only the old host, the operator must bring the replacement back with `node reweight`.

**Test.** `TestTwoVotersCannotStopBesideAnImpairedOne`, `TestRevocationCoversEveryHolderOfAName`.
