# `link` and `failback` refused each other

**Found by** a model tester.

**Symptom.** The old site returned with another key or endpoint. `failback` asked for `link`, and `link` for `failback`.

**Cause.** `link` refused two primaries, even those of one link.

**Fix.** It accepts two primaries with the same link ID, at either site, and keeps their roles.

**Cost.** None.

**Test.** `TestFailbackCommand`.
