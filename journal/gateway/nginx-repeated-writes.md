# nginx repeated a write that a gateway had committed

**Problem.** With `proxy_next_upstream error`, nginx repeats a DELETE or a PUT whose body it holds whole. After a gateway's crash, a committed conditional
write got 412. nginx checks no readiness, so a rolling restart needs the retry of refused connections.

| Option | Result |
|---|---|
| A note in the manual | The answer stays wrong. |
| `proxy_next_upstream off`, and `error_page` if `$upstream_bytes_sent` is 0 | Rejected from nginx's source, not run: the second `proxy_pass` takes a partly read, unbuffered body for a complete one. |
| A second HTTP proxy that receives each write as POST, which nginx does not repeat | Not built: it parses each request twice, and must carry the method in a header. |
| An HTTP proxy without retries, in front of a `stream` proxy | Chosen. The `stream` proxy tries another server only while it connects. |

It costs a module and a copy over loopback, which was not timed. It balances connections, not requests, and a read whose gateway crashes now gets 502, as with HAProxy.

**Test.** In `TestLoadBalancersRepeatNoSentWrite`, mock gateways commit and then close or reset the connection. The previous configuration gave 412.
HAProxy 2.6 repeats no write, with the shipped configuration or its defaults.
