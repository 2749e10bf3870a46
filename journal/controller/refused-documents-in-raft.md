# Refused bucket documents passed through Raft

**Found.** A model tester sent a 4 MB lifecycle document from 48 clients. Each got 400, but the controllers grew beyond 1.5 GiB and
crashed.

**Cause.** Only the state machine checked sizes, limits and revisions, after every controller had stored the entry. Each loser of a
conflict proposed its document again.

**Fix.** The gateway refuses a document above 2 MiB. The leader runs each change on a copy of its state first, and confirms its
leadership before it refuses. Large changes are checked and committed one at a time, from a queue that is bounded in bytes.

**Cost.** Changes of 4 KiB or more no longer share a sync. A refusal costs one shared, empty log entry.

**Tests.** `TestRefusedDocumentsStayOutOfTheLog`, `TestChangeQueueBoundsEachTenantAndAll`.
