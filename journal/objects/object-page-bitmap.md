# Deleting a paged version sets a bit

## Problem

Deleting 10,000 versions of one key, under 1 MB of data, took 131 s and grew the disks by 2.3 GB. Each delete wrote its page
again without that version. On a full device 801 of 924 deletes were refused, because a page is a new blob.

## Options

| Option | Result |
|---|---|
| Rewrite each page once for each DeleteObjects | Not built. Single DELETE requests, expiry and purge still rewrite up to 128 KiB for each version, and a full device must admit blobs from its reserve. |
| A bitmap of removed indexes in the page's reference | Chosen. No removal writes a blob. The record grows by at most 190 bytes for each page. |
| The bitmap, and one update for up to 256 versions of DeleteObjects | Chosen too. On five local nodes, 10,000 deletes took 0.74 s and the nodes wrote 36 MB (one run). |

## Consequences

- Deletes of different versions no longer conflict, so they need no lock and share proposals.
- Versions return from a page to the record inside the delete that needs it, by setting their bits. As a separate update it would
  race: concurrent deletes, newest first, remove exactly the versions that have just returned.
- A page's version count never grows, so a spill that merges a page detects a concurrent removal by the count. After four
  conflicts it starts a new page instead.
- The metadata of a deleted version stays on disk until its page is merged or dropped. Its bytes are freed at once.
- A delete may enlarge the record, so the state machine tells the register that the command frees space.
