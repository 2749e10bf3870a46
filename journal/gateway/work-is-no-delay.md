# The work of a large write does not count as a delay

**Problem.** The [order of arrival](writes-ordered-by-arrival.md) starved large writes. A model tester overwrote one key every 30 ms, and limited another gateway to one core.
Through it, 6 of 6 copies of 192 MiB (0.8 to 1.9 s) got `SlowDown`. So did 16 of 16 concurrent PUTs of 16 MiB in a run in which they took 2.8 s, and none in one with 1.2 s.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| Answer 200 without an effect | It needs a proof that the other write was committed after this one began. A coordinator whose clock has stopped would lose an acknowledged write |
| Trust an open connection whose `Host` is the gateway's own address | A network cut hides the close as a proxy does |
| Probe the client with an interim response | It depends on each proxy and SDK, and no timeout proves that the client is present |
| Ignore all time after the start of the work | A pause, or a network cut, during a copy would undo later writes again |
| Count only steps of under 1 s between two reads as work | The last buffers of an upload, and the survey of a completion, are single steps |
| Subtract the measured work, without pauses, up to a limit for its size | Chosen: 3 of 3 copies and 16 of 16 PUTs of 2.8 s succeed |

**Cost.** One goroutine for each 16 MiB of a transfer above 1 MiB, and two for a completion. Smaller writes are unchanged.
Behind a proxy that hides the close, a client whose timeout is shorter than the work of its write is no longer protected.
The limit of a completion is an estimate: none with thousands of parts was timed.

**Wrong guess.** A node's failure was expected to cause refusals in a Zipf load. With 1,000 keys, 500 operations/s and 60% writes, two kills and two pauses
caused 0 errors in 20,000 operations through the other gateways.

**What remains.**

- Small writes that stall in their gateway for over 600 ms are refused on busy keys, although their clients still wait.
  In that Zipf load, a pause of 0.8 s failed 5 of 5,000 operations. Five nodes on one core, with a p99 of 1.2 s, failed 0 of 15,308.
- A copy with a [reserved version ID](../s3/long-copy-reserves-version-id.md) is refused after any newer version. A fix needs an order of versions that is separate from their IDs.
- With `tombstone-retention=1s` and a pause of about 17 s, 9 of 15 abandoned PUTs and copies revived their keys behind HAProxy. With the default, 0 of 108 writes undid anything.
  [An absent key now inherits that time](reclaimed-tombstone-keeps-arrival.md).

**Tests.** `TestOnlyDelayBeyondWorkRefusesWrite` and `TestWorkDoesNotAgeRequest`.
