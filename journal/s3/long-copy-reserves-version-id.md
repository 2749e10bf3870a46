# A long copy reserves its version ID when its headers leave

**Problem.** A copy of over 20 s starts its response early. The commit assigned the version ID later, so SDKs returned none.

| Option | Result |
|---|---|
| An HTTP trailer, or an element of the body | The element exists, and SDKs read only the header |
| Reserve the ID of every copy at its start | Not built: short concurrent copies to one key would refuse each other |
| Insert the version below newer ones | Not built: pages are immutable, and an acknowledged copy would not be current |
| Reserve it when the headers leave, and refuse the commit after a newer version | Chosen |

An ID contains the timestamp that orders the versions. The reservation reads the key, because its last timestamp can be ahead of the gateway's clock,
and every retry would then fail. The default retention and the predecessor's noncurrent age still begin at the commit.

A commit that has begun assigns its own ID, so the headers then wait for it, as those of a PUT do.

**Tests.** `TestCopyHasReservedVersionIDOrFails` and `TestDelayedRequests/long-copy-version`.
