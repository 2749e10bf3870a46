# Old versions live in immutable pages

## Problem

Every update rewrites the whole record of a key, and the register stores at most 100 KiB. A key that is
overwritten every minute in a versioned bucket passes that within a day. Each S3 operation must still have
one commit point.

## Options

| Option | Result |
|---|---|
| All descriptors in the record | Not built. About 1,000 versions for each key, and a PUT's cost grows with their number. |
| One record for each version | Not built. Adding a version and changing the current one are two updates, and so are deleting the current version and exposing the next. |
| Newest descriptors in the record, the rest in immutable blobs | Chosen. |

The state machine performs no I/O, so it cannot read a page. It refuses with an internal code, and the gateway
sends the command again with the descriptor that it read and the page that it wrote in its place. Pages are
immutable, so both are valid exactly as long as the record names the old page's ID. A PUT, GET or DELETE of
the current version pays nothing for this. A change to a paged version costs a refused update, a record read
and a page of up to about 128 KiB.

## Wrong guesses

- **Backoff alone would resolve conflicts on a page.** In the simulation, 32 tasks deleted 300 versions of one
  key, as DeleteObjects does. The hot policy passed. In the cold policy, where a page needs its own round of
  fragment writes, a delete lost all of its 12 attempts and returned `SlowDown`. A gateway now serializes its page
  rewrites for each key, and backoff is left for conflicts between gateways. The unchanged test then passed
  with all 12 seeds tried.
- **A record could be large.** The first bounds allowed 512 KiB of versions and 256 KiB of uploads, far above
  what the register accepts. A fixed count of 8 versions returning from a page was wrong too: one descriptor
  with the largest headers and tags has about 20 KiB. Promotion now stops by size, and a test uses such descriptors.
