# `verify` called a transitioned version deleted

A model tester found it on real processes. It reported `deleted` for live versions, read none of their bytes, and exited with 0.

**Cause.** The inspection drops blobs that the latest record no longer references, and the report took each for a deleted version.

**Fix.** If a version has a colder class in the latest record, the key is inspected again. After four repetitions it is `unavailable`.

**Cost.** Such a key is read twice.

**Tests.** `TestInspectionFollowsTransition`.
