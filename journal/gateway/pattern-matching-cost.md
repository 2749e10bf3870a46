# One policy or CORS rule starved a node's processors

A model tester stored a `StringLike` pattern of 9 KB, and made one unsigned DeleteObjects cost 8 minutes of CPU, also after the client had left. A
CORS rule with long patterns cost 5 to 8 s for each GET. Other tenants' requests failed.

**Cause.** The wildcard match backtracked, and ran again for each key. CORS converted every pattern to lowercase for every header, before admission
and even without `Origin`. A model's reading found the same product in numeric, date and address conditions, which parsed the request's value once for
each value of the policy.

**Fix.** Patterns with an inner `*` compile to one bit-parallel automaton for each list. A condition parses its input once, and its result is kept for
the request. CORS patterns are converted when they are loaded. What remains expensive, and the validation of a new policy, runs one at a time for each
tenant. A match is skipped if its client has left.

**Cost.** An automaton takes 4.5 bytes for each byte of its patterns. The unsigned requests to one tenant's buckets share one processor for expensive matches. No stored
document is refused.

**Test.** `TestCostOfRepeatedDecisions`, `TestWildcardSetMatchesLikeMatchWildcard`, `TestCORSMatchConvertsNoPattern`, `TestGateway/expensive-matches`.

Package `regexp` was not used, because its time is also the product of the two lengths.
