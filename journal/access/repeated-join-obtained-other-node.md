# A used token gave a revoked host the credentials of its replacement

**Found** by a model tester, on real processes. A host joined with a single-use `--existing` token and was revoked, and a new node took its name and address.
Within the token's lifetime, the host repeated its join and received the certificates of the new node. Breaks A11 and A13.

**Cause.** [An earlier fix](interrupted-join-used-token.md) let such a host repeat its join, and the controllers resolve a node by its name.
By the code, the token of a new node had the same flaw until the replacement first started.

**Fix.** The token remembers the node ID of each holder, and refuses a repetition that resolves to another. No format changes, and there is no cost.

**Test.** `TestRepeatedJoinObtainsNoOtherNodeID`. On real processes the repetition is now refused.
