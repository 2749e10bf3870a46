# Load generator: verifying every answer cheaply

**Problem.** The generator shares a machine with the servers, so its target is 25 µs of CPU per 4 KiB operation. It must
still check the bytes and the freshness of each answer, with hundreds of concurrent writes to one key and with writes whose outcome is unknown.

## Freshness

| Option | Result |
|---|---|
| One writer per key | Not built: it removes the contention that a popular key is meant to test |
| Record the history and run porcupine | Not built: memory grows with the run, and the search is exponential in the concurrency |
| Online: a read may return any write not superseded when the read began | Sound, but incomplete |
| Online: a superseded write expires at the time at which its successor became visible | Chosen |

**Wrong guess.** The third option lets two overlapping reads disagree on the order of two finished writes. We expected the next
read to expose that. A property test against porcupine found a miss after 62 histories; an overwrite can come before the next read.
The fourth option agrees with porcupine on 100,000 random histories without deletes, and reports no false violation on 100,000 with deletes.

Unique values make the check cheap. A metadata header carries the write's number, so HEAD, ranges and empty objects are checked too.
For the same reason the client never repeats a request: a write that took effect twice would look like a stale read.
Copies have immutable sources, because the bytes of a copy of a changing key are unknown until its response.

## CPU

Each 4 KiB block is the XOR of two windows of fixed random tables, so no body is stored or hashed. Requests are written and read on
the worker's goroutine, with fasthttp's header parser. net/http and the AWS SDK were not measured.

With 32 threads the profile showed 39% in system calls, 22% in the Go scheduler and 8% in signing. Limiting `GOMAXPROCS` to 4 took
the cost from 57 to 21 µs at 64 connections, and from 39 to 28 µs at 512. An open loop misses the target: 36 µs at 100,000 operations/s
and 84 µs at 20,000. Starting operations in batches should save wake-ups, but would distort the arrivals, and was not tried.

## Another implementation

All operations and payload modes ran against SeaweedFS 4.18. Only `list-delimiter` disagreed: with `start-after=d` the listing lacked
the prefix `d/`, although its keys sort after `d`. That counts as a stale listing, and fails a run only with `--strict-list`.
