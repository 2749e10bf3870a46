# A write is refused if one that arrived 600 ms later has overtaken it

**Problem.** HAProxy keeps its connection to the gateway open after its client has left. A model tester paused a gateway for 4 s: a PUT and a DELETE
that had timed out then revived a deleted key and removed an acknowledged one. The gateway looked only for a closed connection or a wait of 25 s.

**Options.** Only the last was built. The others were rejected by reasoning, or by [earlier runs](../s3/ffmpeg-uploads-out-of-order.md).

| Option | Why not |
|---|---|
| Refuse every write that has waited 1 s | Each takeover and each overload would fail writes that conflict with nothing |
| Refuse it if its key has changed since its arrival | In a queue of over 1 s, each write's predecessor refuses it. The final HLS playlist was current in 1 of 8 runs |
| Answer 200 without an effect, as Thomas's write rule does | A wrong clock would lose an acknowledged write, and a version cannot be omitted |
| Compare arrivals in reference time | It follows wall clocks. A gateway whose estimate is behind would be refused on every busy key |
| Keep the arrivals in the coordinator's memory | A pause of a node stops its gateway and moves its ballots, so they are lost when they are needed |
| Store the latest arrival in the record, on the coordinator's monotonic clock | Chosen |

**Design.** The gateway sends two ages, since the first and the last byte. Replies carry the coordinator's clock, so the gateway also sends an upper
bound of its send time on that clock, which exposes a delay between the two without a round trip. An arrival of an earlier ballot is converted through
reference time, and never lies in the future. A wrong time can cause a 503 or miss a refusal, but loses no write.

The kernel's last receipt is not the arrival: the rest of a request waits at the proxy behind a full window or a TLS handshake, and looks new
afterwards. So the gateway starts from the first receipt, and advances only by its waits for the client and by whole blocks of 16 MiB.

**Wrong guesses.**

- The rule was expected to replace the check of the connection. That check still covers timeouts below 600 ms and delays in the network, and its 25 s bound the age
  of a write whose key has no record. Nothing was deleted.
- The first threshold was 900 ms. Behind HAProxy with a timeout of 1 s, 11 of 12 PUTs of 300 KB to 3 MiB still revived their keys, and 0 of 12 up to 60 KB.
  The kernel's last receipt of the large ones was about 220 ms later, which matches TCP's first window probe.
- Bucket changes first compared only revisions. A request that had waited for an abandoned DeleteBucket, and canceled it, then refused itself.

**Limits.** A long copy onto a key that others keep overwriting was refused each time, [until its work stopped counting](work-is-no-delay.md).
ffmpeg's uploads use the kernel's last receipt, so one above the receive buffer is stored late, and never discarded wrongly.

**Cost.** A few clock readings and small allocations for each write, one `TCP_INFO` for each connection and each wait of over 20 ms for input, and about 25 bytes in each record.

**Tests.** `TestSimulationOfAbandonedWrites`, `TestRequestAge`, and `TestDelayedRequests/overtaken-writes`.
