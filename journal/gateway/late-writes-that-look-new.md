# The late writes that no gateway can recognize

A model went through each case in which [a late write could still undo a later one](../../docs/http.md#order-of-arrival). These arguments are reasoning, not measurements.

**Closed.** [A deleted version above an overtaken one](overtaken-version-became-current.md), [a step of reference time](time-step-hid-later-write.md) and
[ffmpeg's first 600 ms](../s3/ffmpeg-playlist-order.md). A DELETE of an absent key was listed too, but it already stores a tombstone with its arrival: `TestDelayedRequests/overtaken-writes` shows that.

**Not closed.** Each row pairs the late write with a history in which the gateway receives the same bytes at the same times on its clocks, and in which a promise requires the write to succeed.
A request carries neither its client's timeout nor a time that could be trusted to a second, and a proxy hides the close.

| The late write | The history that looks the same |
|---|---|
| The proxy or the network held it | Its client sent it after the later write had returned. Refusing it would refuse every overwrite |
| A hypervisor stopped the gateway's clocks | The same: by every clock of the host, the request has just arrived |
| Over 16 MiB of its body, or a request behind it, were still outside the host | Its client was still sending. An upload that ends after another write must succeed, or a long one never would |
| ffmpeg's upload exceeded the receive buffer of a paused gateway | The recording ended after the other write. It would be discarded, and ffmpeg never retries |
| Its client timed out during the work of a large write | The client still waits. Every large write to a busy key would [starve](work-is-no-delay.md) |
| The later write arrived within 600 ms, so the client's timeout was shorter | Two waiting clients write one key, and their requests swap places. Each busy key would refuse writes without any fault |

In the first four rows the request has just arrived. In the last two it has waited exactly as long as a new request whose client is still connected to the proxy, and which must succeed.
Without a proxy the gateway sees the close, and cancels it.

[A missed step of reference time](missed-time-step-hid-later-write.md) is closed. [ffmpeg's send buffer](../s3/ffmpeg-backlog-undoes-later-writes.md) and [its uploads at two gateways](../s3/ffmpeg-playlists-at-different-gateways.md) have their own proofs.
