# The client of a trusted proxy is resolved once, before anything reads it

Behind an nginx that terminates TLS, a policy that denied plain HTTP refused every request, one that denied the client's address refused
none, and `Location` started with `http`. The gateway now replaces the address and the TLS flag of the exchange at the start of a request,
so policies, `Location`, SSE-C and the access log cannot disagree. Without `trusted_proxies` that costs one length check. Nothing was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which element of `X-Forwarded-For`? | The last that is not trusted | The first is the client's own text. The last is wrong behind two proxies. |
| An element that is not an address | 400 | The proxy's address would satisfy an `Allow` for the internal network. |
| Several schemes | All must be `https` | The first can be forged. The last hides a plain first hop. |
| `Forwarded` (RFC 7239) too? | No | A proxy sets one family of headers and passes the other through from the client. |
| SSE-C | Follows the client's scheme | Requiring TLS on both hops excludes proxies that terminate TLS. |
