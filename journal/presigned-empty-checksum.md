# Partly open: the checksum of an empty body in a URL was not verified

**Found by** a model, by reading.

**Symptom.** A PUT of `abc` with `?x-amz-checksum-crc32=AAAAAA==` got 200.

**Cause.** Since 3.729.0 the JavaScript SDK puts that checksum into every presigned upload, so the gateway ignored it in any query.

**Fix.** It is ignored only beside `x-amz-sdk-checksum-algorithm`. The SDK's middleware adds that parameter with its own checksum, and not with one of its caller.

**Why the rest stays.** Verifying it would fail every default presigned upload of that SDK. Amazon accepts those, according to
[LocalStack's](https://github.com/localstack/localstack/issues/12169) and [MiniStack's](https://github.com/ministackorg/ministack/issues/1695) trackers, and
[has ignored other checksums in a query](https://github.com/aws/aws-sdk-go-v2/issues/2610). [SeaweedFS's](https://github.com/seaweedfs/seaweedfs/issues/10216) says that it refuses them.
Nothing was measured against Amazon. The object gets the checksum of its actual body.

**Test.** `TestGateway/presigned-checksum`, with an expected failure for the rest.
