# SSE-KMS: one cached wrapping key per gateway and named key

Studios want a key that they can revoke without the archive's operator. SSE-KMS got 501, which also failed 54 of ceph/s3-tests' encryption cases.

| Option | Requests to Vault (reasoned, not measured) | Verdict |
|---|---|---|
| Vault wraps each data key, as at Amazon without bucket keys | One per PUT and GET: up to 115,000/s | Puts a round trip and one server on the request path |
| One wrapping key per bucket, stored in the catalog | Almost none | A restore of the controllers could lose it, and a rotation needs a controller write |
| **Each gateway generates a wrapping key per named key every 5 minutes, and each version stores its ciphertext** | Two per gateway, key and 5 minutes for writes; one per uncached ciphertext for reads | Chosen: a record and Vault suffice to read. It costs about 100 bytes per version |

Reads of old objects mostly miss the cache, because 240 gateways generate up to 69,000 wrapping keys a day for a busy name. They then cost one request each, as in the first option.

- The name in Vault holds the tenant's ID, not its name. Names may contain dots and hyphens, so tenant `a` with key `b-c` would have reached key `c` of tenant `a-b`.
- A gateway decrypts each new wrapping key once before it uses it. A policy that grants only `datakey` would otherwise accept writes that nobody can read.
- The first design named the key in the bucket's decoded configuration. The stored XML is written by the gateway and the name needs no escaping, so a substring search replaces that cache entry.
