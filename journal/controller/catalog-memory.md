# Why 385 MB of bucket documents cost 4 to 6 GB

## Problem

385 buckets with a lifecycle document of 1 MB each took nodes to 4 GB and a controller to 6 GB.

## Measurements

`ringstore dev` with 5 nodes; peak resident memory; one run each, on a busy machine. A run ended at its first 503.

| Build | Clients | Documents | Node | Largest controller | Daemon |
|---|---|---|---|---|---|
| Before | 1 | 100 | 323 to 361 MB | 315 MB | 187 MB |
| Fewer copies | 1 | 100 | 216 to 301 MB | 318 MB | 175 MB |
| Before | 16 | 92, then 503 | 596 to 973 MB | 1,106 MB | 190 MB |
| Fewer copies | 16 | 287, then 503 | 2,774 to 2,898 MB | 4,196 MB | 465 MB |
| Fewer copies, paged deltas | 16 | 385 | 948 MB | 1,726 MB | 578 MB |
| Default limit | 1 | 15, then 400 | 95 MB | 80 MB | 56 MB |

## Wrong guess

Encoding a snapshot made three copies of it, and downloading one grew a slice. Removing those gained little.
The daemons gave the hint: they stayed near one copy, and they do not sync the catalog to disk, so they never fell behind.

## Cause

The leader kept 4 MiB of deltas, which is four documents. A node that was five behind fetched the whole catalog. A decoded
snapshot shares nothing with the previous `Map`, which running requests still hold, and the leader cached up to six encodings.

The leader now keeps 64 MiB and sends them in pages of 4 MiB. A tenant is limited to 16 MiB, so it cannot make a snapshot much larger.
Deleted buckets count too, at 128 bytes and their name, because their entries are permanent; their documents are dropped.
