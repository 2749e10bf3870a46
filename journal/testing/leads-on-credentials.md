# Verdicts on the leads about credentials, logs and encryption

A model tester tried each lead on the unchanged executable of c75473c3, with local processes. Most checks ran once.

## Reproduced

| Lead | Evidence | Since then |
|---|---|---|
| The other site's changes ignore a Deny | 2 of 2 runs. Another key, and a session with only `s3:Put*`, each trashed a version. Both needed the link's ID, which no command shows. | [Fixed](../access/site-changes-ignored-policy.md) |
| A silent identity provider uses up the anonymous account | With 3,300 connections, another tenant's web identity got `SlowDown` in 61 of 63 calls. Signed GETs, public GETs and new keys always worked. | [Fixed](../access/silent-provider-refused-other-tenants.md) |
| A denied request costs the owner | Only for STS. 1,200 denied S3 requests changed no usage and took no rate. | [Fixed](../access/denied-query-calls-used-the-rate.md) |
| Unchecked subjects | Control characters and computed tokens were refused. U+FFFE and U+FFFF gave invalid XML, and the subject of a wrongly signed request was logged. | [Fixed](../access/unchecked-session-subjects.md) |
| Refusals are missing from a bucket log | 1 of 17 kinds: an invalid escape in the path. | [Fixed](../access/invalid-path-missing-from-bucket-log.md) |
| The first keep-alive of a copy is late | It waited for a quorum. | [Fixed](../s3/first-keep-alive-waited-for-quorum.md) |
| An append-only key affects another's upload | Its refused PUT discarded an upload of ffmpeg, and so did a 412. | Fixed |
| An append-only key's overwrite with a true `If-Match` | It got 412, and not the documented 403. | [Fixed](../access/append-only-overwrite-with-if-match.md) |
| A revoked gateway or node | It was not ready, and served no object from before or after a rotation. Its PUT got 500. | [Fixed](../access/revoked-process-answered-500.md) |
| An ID token is accepted early | `nbf` 290 s ahead was accepted, and `nbf` or `iat` 330 s ahead was refused. `exp` has no leeway. | Deliberate, and now documented |

## Refuted

| Lead | Evidence |
|---|---|
| A log target outside the key's scope | The key and its session got `AccessDenied`. |
| A log target with a Deny | It was refused with 400. After a later Deny, 10 of 10 lines were counted as lost. |
| A crash between two snapshots keeps a secret | In 2 of 2 runs the older snapshot held it at the kill, and no data directory did 20 s after the restart. |
| `status` misses an omitted recovery key | 3 of 5 objects got 503, and it reported `master_key_missing`. After the remedy all were readable. `verify` was not run. |
| False forwarding headers pass the example balancers | `X-Forwarded-*` and PROXY headers gained nothing on either port of HAProxy 2.6.12 and nginx 1.31.1. |
| A split PROXY header | Version 2 worked at each of 36 offsets, with and without TLS. Version 1 closed the connection if split after `PROXY`, as its specification permits. |
| Vault over TLS | SSE-KMS worked with `vault_ca_file`, and got 503 without it. |
| Clients over HTTPS | aws, mc, rclone, s3cmd, s5cmd and restic worked with the session of a key with a prefix, directly and through HAProxy. The first three also did with SSE-C. |
| Limits | 28 limits accepted their value and refused the next. So did both sizes of XML and the 1,000 keys of IAM. A PUT of 5 GiB and one byte was refused. |

## Not tried

A tampered chunk, clock faults, a tenant's limits of buckets and documents, and a silent provider at a gateway whose catalog lags.
