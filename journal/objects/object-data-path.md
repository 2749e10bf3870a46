# Hashing and caching at the gateway

All figures are from three runs of `go test ./internal/object -bench .` on a busy 32-core AMD EPYC.

## MD5 of a streamed body

S3's ETag needs MD5, which cannot be split within one stream. The task that reads a signed body also computes SHA-256.

| Option | MB/s, with SHA-256 in the reading task |
|---|---|
| MD5 in the reading task | 409, 428, 446 |
| MD5 in its own task, fed by copies in 256 KiB chunks | 513, 553, 592 |

The second was chosen. It costs one copy of each byte and 2 MiB for each stream. Hashing the extent buffers in place would
save the copy, but would tie their lifetime in the blob client to the hasher; that was not built.

## Cache of small blobs

The first plan was an LRU by blob ID. It cannot save the transfer: the ID is known only after the record probe, and
the reply to that probe already carries a small hot blob. So the cache is indexed by object key and validated by blob
ID. With an entry, the probe asks for no bytes.

That makes an outdated entry cost a second round trip. With 90 GETs to 25 PUTs of a key spread over 14 gateways,
a gateway's next read finds the same version with a probability of only 6.4 / (6.4 + 25) = 20%. If every read
admitted its blob, 80% of reads would pay the extra round. Admission at the second consecutive read lowers that to
20% x 80% = 16%. These two shares are calculated, not measured. A key that is only read gets the whole gain from its third read on:

| 4 KiB GET at the gateway, without HTTP and RPC | Time | Allocated |
|---|---|---|
| Bytes from the probe | 5.0-6.7 µs | 4,696 B |
| Bytes from the cache | 1.2-1.8 µs | 552 B |

The replica also saves a blob read, and a cold object saves the round that fetches its fragments. The effect on a whole
cluster has not been measured.
