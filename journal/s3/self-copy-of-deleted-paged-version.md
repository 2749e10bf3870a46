# A copy within one key committed after the deletion of its paged source

**Found by** a model, by reading the limits of [the first fix](self-copy-undid-concurrent-write.md).

**Symptom.** On real processes, a version of 64 MiB below 40 newer ones was deleted during its copy. A GET returned the newest version, and the next one the deleted bytes.

**Cause.** The `Machine` reads no pages, so it passed every source in one.

**Fix.** After the transfer, the gateway reads the source's page and adds the version to the command, as for a delete. The `Machine` refuses the copy if that page
was replaced, the version was removed, or its copied tags differ. The same steps now give `NoSuchVersion`.

**Cost.** One more read for a copy within one key that names a version ID. If the page is replaced during the commit, the transfer is repeated, with 503 after three attempts.

**Tests.** `TestSelfCopyKeepsConcurrentDeleteOfAPagedVersion` and `TestSelfCopyFollowsChangesOfPages`.
