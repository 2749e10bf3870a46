# A request with an invalid escape was missing from the bucket log

**Found by** a model tester. `GET /hot/100%.mov` got 400, had no line, and was not counted as lost.

**Cause.** The refusal preceded the parsing of the bucket's name.

**Fix.** The name then comes from the host, or from the first segment of the path.

**Test.** `TestInvalidPathNamesItsBucketForTheLog`.
