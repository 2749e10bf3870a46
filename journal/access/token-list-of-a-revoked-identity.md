# `token list` succeeded for a revoked administrator

**Found by** a model tester.

**Symptom.** After `credentials revoke`, that administrator's `token list` exited with 0.

**Cause.** The command asks each controller, and took every error for a controller that did not answer. So it printed an empty list if all refused,
and the tokens of the followers that had not yet applied the revocation.

**Fix.** `token list` and `token revoke` fail if one controller refuses the caller, or if none answers.

**Cost.** None.

**What remains.** A follower serves both calls until it has applied the revocation, because they must work without a Raft group. The list holds no secret.
So does a [controller that has restarted without a majority](token-calls-at-restarted-controller.md).

**Test.** `TestTokenListNeedsAnAnswerAndNoRefusal`.
