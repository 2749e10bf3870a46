# An encrypted blob has blocks that are 16 bytes longer

## Problem

AES-GCM adds a tag of 16 bytes to each chunk. The blob layer's limits are powers of two, and so are the sizes that clients use. With the
tags inside ordinary blobs, an object of 64 KiB would no longer travel with its record or have a plain copy, and a part of 8 MiB would
gain an extent of 2 KiB: 12 more fragments to write, read and repair. The format is permanent.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Cost |
|---|---|
| Chunks of 65,520 bytes in ordinary blobs | The extra round and extent above. An aligned range of 64 KiB decrypts two chunks. |
| AES-CTR without tags | A wrong offset or salt returns wrong bytes silently. |
| Tags in the record and the manifest | 2 KiB for each part of 8 MiB: a manifest of 20 MB at 10,000 parts, which each range needs. 1.3 MB for one PUT of 5 GiB. |
| The same with chunks of 1 MiB | A range of 64 KiB reads and decrypts 16 times its size. Large PUTs still need a second format. |
| A last extent that may exceed the limit | It needs a flag too, because existing blobs have those sizes. Chunks straddle blocks and cache entries. |
| **Blocks of 65,552 bytes, selected by `blob.Format`** | One field in the reference, the header and the read request. Every other size is a number of blocks. |

`TestEncryptedFormatNeedsTheSameRequests` compares the requests of both formats from 4 KiB to 16 MiB.

## Keys

- The envelope is opaque bytes with a mode and a key reference of any size. SSE-KMS can be a third mode without a new field.
- It stores the tenant ID, so unwrapping does not depend on the catalog's entry of the bucket.
- It is not bound to the object's name. That would only stop someone who can rewrite records, and replication could not copy an SSE-C version without its key.
- Its nonce has 16 bytes. Random nonces of 12 bytes allow 2^32 objects for each key, which is two days at 25,000 PUTs/s. A key derived for each
  envelope would add an HKDF to every small GET.
- A version with one blob uses its data key directly, for the same reason. Parts share a data key and can be uploaded again, so each transfer has a salt.

## Cost

Three alternating runs on 14 local nodes, 30% cold, on 32 shared cores with a load average of 60 to 140. So throughput says nothing, and CPU time is noisy.

| Server CPU for each operation | Plaintext | Encrypted |
|---|---|---|
| The archive's mix at 2,000 ops/s, µs | 2,645, 2,207, 1,914 | 2,036, 1,771, 1,734 |
| PUT of 8 MiB, ms | 94, 94, 93 | 106, 100, 93 |
| GET of 8 MiB among 30 keys, mostly cached, over HTTP, ms | 10.8, 10.7, 17.5 | 14.8, 21.4, 18.8 |

Noise hides the cost in the mix. On the same machine, `BenchmarkObject` takes 8 µs for 4 KiB, about 40 µs for 64 KiB, and 2.5 to 3.9 ms for 8 MiB.
So large GETs that only the processors limit probably lose a fifth of their throughput, and miss the target of 10%. The path makes no copy besides the
cipher's own pass. A GCM with wider vector instructions could shorten that pass without a change of the format. We did not try it.

## Traps and wrong guesses

- A probe may return a copy of one block. A plaintext copy of 65,537 bytes has two blocks, but is shorter than one encrypted block, and the
  previous release cannot decode it. So the node counts blocks by the header.
- A node computes a read's offset before it has the header. A request with the wrong format would fail the checksums and quarantine an intact copy. It is refused instead.
- We expected equal request counts at every size. A cold blob of 1 byte has 17 with its tag, which lie in 6 fragments instead of 1. That matters only without a plain copy.
- The digest of a restore hashes the encoded record, so new trailing fields must be omitted from it while they are zero.

## The limit for large cold GETs

One profile of 192 uniform keys of 8 MiB, on tmpfs and a busy machine, at 27 ms of CPU time for each GET:

| Work | Share |
|---|---|
| AES-256-GCM of the object, from buffers that another thread has filled | 13.6% |
| AES-128-GCM of TLS, for the same bytes in the processor's cache: opening; sealing | 8.1%; 8.9% |
| The gateway's check of the block checksums | 3.1% |

AES-256 has 14 rounds in place of 10. So even from the cache, Go's AES-NI code would take up to 11%, and the target of 10% is missed. In a profile of the archive's mix,
encryption has about 2.5%.

| Not built | Reason |
|---|---|
| Let the tag replace the gateway's checksum | It would leave 10.5%. But the checksum selects another copy, and keeps a wrong block out of reconstructions and of the read cache. A tag can only fail the GET. |
| AES-128 | S3 reports `AES256`, and the keys of SSE-C have 256 bits. |
| VAES | Go 1.26 does not use it, and we write no cipher ourselves. |
