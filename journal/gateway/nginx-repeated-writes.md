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

## The retry had hidden a race in the gateway's shutdown

nginx connects until the port closes. The gateway then reset its accept queue, and closed connections whose first request had yet to arrive. With about
3,400 new connections a second on loopback, 42 of 80 shutdowns of `http1.Server` lost a request. It now empties the queue, calls `shutdown` on the
listener at once, and waits 500 ms for first requests: 0 of 80. A handshake that is in flight at that instant is still reset, which gives 502 on a real
network. A socket filter that drops SYNs would prevent that, but `SO_ATTACH_FILTER` on a TCP socket gave `EPERM` without root.

**Test.** In `TestLoadBalancersRepeatNoSentWrite`, mock gateways commit and then close or reset the connection. The previous configuration gave 412.
HAProxy 2.6 repeats no write, with the shipped configuration or its defaults.
