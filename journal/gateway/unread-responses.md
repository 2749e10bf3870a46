# Unread responses exhausted a node's memory

A model tester requested listings of 5 MB on 600 connections and read none. The node died under a 4 GiB limit.

**Cause.** Responses were built outside the memory pool, so neither admission nor the eviction of stalled connections saw them.

**Fix.** Listings, part lists, lifecycle documents and DeleteObjects reserve the memory of their largest response before they start, and shrink the
reservation once the response is built. Writes have at most 1 MiB, so a reader's progress is visible.

**Cost.** With the default pool, one tenant builds about 110 full pages of keys at a time at each gateway, or 50 of versions. Its listings wait if its
transfers hold its whole share.

**Test.** `TestGateway/unread-responses`, `TestShrinkMemoryAdmitsWaiter`.

Reserving after the response is built was rejected: thousands of requests could be building, or waiting with a finished response.
