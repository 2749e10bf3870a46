# The memory settings of a gateway were not validated

**Found.** By a model tester, on real processes. With `max_buffered_bytes = -1` a ready node answered PUTs of 100 KB and more with `SlowDown`.
The largest integer as `read_cache_bytes` caused a panic that did not name the key.

**Cause.** `S3.validate` checked neither key.

**Fix.** Both are at most 1 TiB, and `max_buffered_bytes` is not negative.

**Test.** `TestErrorsNameKeyAndLine`.
