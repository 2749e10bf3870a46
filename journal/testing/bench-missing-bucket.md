# `bench` exited with 0 when its bucket was missing

**Found.** By a model. With a store that answers GETs with `NoSuchBucket`, a run reported no wrong answer.

**Cause.** That code counted as an ordinary error.

**Fix.** On a read of an object, version, tag set or listing it is `lost_object`, as it was for HEAD.

**Cost.** A run whose bucket someone else deletes fails.

**Test.** Four cases of `TestEveryCheckDetectsItsFault`.
