# A tripped breaker stopped transitions

A model tester found it on real processes. While a breaker refused a bucket's expiry, most due versions kept their class, and the backlog showed 0.

**Cause.** The `expiry` scan also finds transitions, and a refused permit ended the bucket's pass.

**Fix.** The pass continues through a bucket that has a transition rule, and plans no further removal.

**Cost.** Such a bucket is scanned at the retry interval while the breaker is tripped, within the usual limit of the scan rate.

**Tests.** `TestTrippedBreakerStopsNoTransition`.
