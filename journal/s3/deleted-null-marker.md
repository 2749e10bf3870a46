# A version listing restarted a key after a deleted null version

A model tester paged through ListObjectVersions with a job that keeps the first version of each key. One page ended at a null version, which the job
deleted. The next page began with the current version of that key again, and the job deleted that too.

**Cause.** The marker was the ID `null`, which has no position. `ListVersions` restarted the key if no null version existed.

**Fix.** `NextVersionIdMarker` holds the timestamp and nonce of a null version in the form of a version ID, which earlier gateways accept too. A
literal `null` marker still works while the null version exists or the key is empty.

**Cost.** A client that builds its marker from the last entry, and deletes that null version, gets 400 while the key has other versions.

**Test.** `TestGateway/null-marker`.

Skipping the rest of the key for such a marker was rejected: it omits the versions that are older than the null version, without an error.
