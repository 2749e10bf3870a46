# The HTTP server

**Problem.** In the first profile of the 4 KiB mix, `net/http` took 10% of a node's CPU time outside the handler. It also
caused scheduler and timer work that a profile attributes elsewhere: a background reader and several deadline updates for each request.

**Options.** All three ran behind the same S3 handler, in one binary (commit d7b1cea,
`X=nethttp` or `X=fasthttp`). `bench -w mix -c 1024`, 5 nodes, 32 vCPUs, three alternating runs of 3 s (six for `http1`): median (range).

| Server | Thousand ops/s | Server µs per operation |
|---|---|---|
| `net/http`, each response joined into one write | 83.9 (80.6-84.9) | 269 (267-270) |
| fasthttp 1.80 | 86.6 (84.3-91.8) | 244 (244-254) |
| `internal/s3/http1` | 94.8 (88.1-96.8) | 231 (227-240) |

The two adapters are minimal, and allocate a string for each header name. The complete `net/http` server is in the parent of ce16666.

| Need | `net/http` | fasthttp (from its API documentation) | `http1` |
|---|---|---|---|
| Refuse with an S3 error document before `100 Continue` | Yes, but it omits the 100 for an empty body, which breaks botocore | No: a hook before the handler picks only a status | Yes |
| Stream a response while the handler holds its admission and buffers | Yes | The stream is sent after the handler returns | Yes |
| A timeout per 8 KiB, none per transfer | Needs a wrapped connection | Timeouts cover a whole request or response | Yes |
| One write for a 4 KiB response, also under TLS | Needs a wrapped connection | Larger buffer; TLS not tried | Yes |
| Parser maturity | Highest | High | New |

**Choice.** `http1`. It is the fastest, and S3 needs no more than it has: every response has a known length. Its cost is a parser of our own on
a public port. That parser therefore refuses everything ambiguous, leaves chunk decoding and TLS to the standard library, and is fuzzed against
`net/http` for agreement on where a request ends. HTTPS throughput was not measured.

Two techniques avoid work per request. A socket's deadline is left in place while it is earlier than required, and renewed only when it fires.
The head of a request is one string, of which the method, path and headers are slices.
