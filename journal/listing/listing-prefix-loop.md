# A listing whose prefix starts with the byte 0xFF looped for 15 s

A model tester's fuzzer got 503 from all four listings, after 15 s of a whole core.

**Cause.** `scanItems` continued up to the prefix followed by 0xFF, but no shard resumes above the single byte 0xFF.

**Fix.** The end of a scan is at most that byte. The page is empty.

**Cost.** None.

**Test.** `TestGateway/invalid-prefix`.
