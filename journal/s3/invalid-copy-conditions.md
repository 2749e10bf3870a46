# A copy ignored a source condition that it could not parse

A model tester overwrote a destination with an empty `x-amz-copy-source-if-match`, and with dates in other formats.

**Cause.** Copies used the parser of GET, which must ignore such values.

**Fix.** They get 400. A day with one digit is accepted.

**Cost.** None.

**Test.** `TestGateway/copy-conditions`.
