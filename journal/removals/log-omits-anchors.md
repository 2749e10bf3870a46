# `removals log --key` omitted cold-class entries

A model tester found it on real processes. The query showed no entry about the fragments of a key, and called the log complete.

**Cause.** Those entries have the anchor key, and the query compared the prefix of the object key.

**Fix.** A node attributes an anchor key to its object.

**Cost.** None.

**Tests.** `TestLogOfKeyIncludesItsAnchors`.
