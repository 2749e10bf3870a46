# The checksum of an empty body in a URL was not verified

**Found by** a model, by reading.

**Symptom.** A PUT of `abc` with `?x-amz-checksum-crc32=AAAAAA==` got 200.

**Cause.** Since 3.729.0 the JavaScript SDK puts that checksum into every presigned upload, so the gateway ignored it in any query.

**Fix.** It is ignored only beside `x-amz-sdk-checksum-algorithm`. The SDK's middleware adds that parameter with its own checksum, and not with one of its caller.

**Why no fix is possible for the rest.** With one signing time, version 3.1204.0 of that SDK presigns the same URL, byte for byte, for these inputs:

| Input | The caller expects |
|---|---|
| No `Body`, which is the usual call | Any body |
| `Body: ""` | An empty body |
| `ChecksumAlgorithm: "CRC32", ChecksumCRC32: "AAAAAA=="` | An empty body |

A server must answer all three alike. A build that verified the checksum ran on real processes, and refused the usual call with 400.
With only `ChecksumCRC32` the URL differs, and a wrong body gets 400. The object always gets the checksum of its actual body.

**Amazon.** Nothing was measured against it, and the reports differ. [LocalStack](https://github.com/localstack/localstack/issues/12169) and
[MiniStack](https://github.com/ministackorg/ministack/pull/1705) say that it ignores this checksum, and follow it. Users of its
[Go SDK](https://github.com/aws/aws-sdk-go-v2/issues/2610) report that it ignored a SHA-256 in a query. [SeaweedFS](https://github.com/seaweedfs/seaweedfs/issues/10216) and
[Floci](https://github.com/floci-io/floci/issues/4188) say that it refuses such an upload; the Floci report states that it did not capture Amazon's error.

**Test.** `TestGateway/presigned-checksum`.
