# A node exited just after its revocation was canceled

**Found by:** A model tester.

**How it showed.** 14 of 18 starts directly after `node reweight` ended with "credentials are revoked".

**Cause.** A follower refuses callers by its own catalog, and the client took that for the leader's answer.

**Fix.** After such a refusal the client asks the other controllers once, and only the leader's answer overrides it. Cost: a real refusal takes one request to each controller.

**Test.** `TestOnlyLeaderOverridesRefusalOfController`.
