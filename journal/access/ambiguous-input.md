# Ambiguous input is refused, not reinterpreted

Typing dates, secrets and paths as people do showed three silent misreadings: the policy date `20300304` meant August 1970, quotes became part of a
secret, and `~/node` was a directory named `~`.

| Input | Options | Choice |
|---|---|---|
| `2030`, `20300304` in a policy | Read it as a date; refuse it in the parser; refuse it only in a new policy | The last. Amazon documents both the W3C year and Unix time, so the number has two meanings. The first option changes what a stored policy permits, and the second fails every request to its bucket. |
| A time without seconds, or with `+0000` | Accept it at once, or from cluster version 6 | From version 6: an older gateway cannot parse the stored policy. Values of requests keep the old parser, so no stored condition matches more. |
| A secret in quotes or after `NAME=` | Strip, or refuse | Refuse. A wrong guess is permanent, because the ID of a revoked key cannot be created again. |
| `~/node` | Expand, or refuse | Refuse. An upgraded node has its data in the literal directory, and would start on an empty one. |
| An import's `NextKeyMarker` that is not the last key | Guess its encoding, or list the page again without one | List again, and accept only a spelling of the first marker. A wrong guess skips keys. |

Tokens with unknown keys caused one request to the identity provider each: 100 of 100 with a mock, and at most 4 with the limit. Waiting for the limiter
was rejected, because such tokens would then occupy the 256 slots of the tenant's valid calls.

One attempt failed: moving the SDK's `Accept-Encoding` middleware after the signer broke presigned requests, whose stack lacks it. The clock tests found that.
