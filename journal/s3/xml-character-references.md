# A reference to a surrogate deleted another key

A model tester sent DeleteObjects for `a&#xD800;`, which deleted the key `a` followed by U+FFFD. A key with `&#x1;`, as listings write it, failed the
whole batch.

**Cause.** `encoding/xml` converts a reference with `string(rune(n))`, and then refuses the characters that XML 1.0 excludes.

**Fix.** The parser hides references from that package, and `decodeXMLText` decodes them. It accepts every Unicode scalar value and nothing else.

**Cost.** Each text of a request is copied twice more.

**Test.** `TestGateway/character-references`.
