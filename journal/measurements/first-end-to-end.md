# The first end-to-end commit

Later versions are measured against commit `3dc792b`. On it, the AWS CLI, boto3 and rclone round-trip objects of 0 bytes to 220 MB in both policies,
`locate` shows 3 replicas and 12 fragments, and the tests in `test/cluster` cover two nodes killed or paused, a crash of every process with two nodes
never returning (all objects read back after 7.3 s), and two old or empty disks (serving again after 2.5 s).

`ringstore bench --cold-share 0.3 --size 4KiB-64KiB -c 256 -d 8s --warmup 1s` (the `archive` workload) against `ringstore dev` with 14 nodes,
on a 32-vCPU AMD EPYC guest with one virtio disk, generator on the same machine, no tuning:

| Run | ops/s | p50 ms | p99 ms | Cold PUT p99 ms | Server CPU per operation |
|---|---|---|---|---|---|
| 1 | 20,736 | 8.1 | 55.8 | 85.0 | 1,076 µs |
| 2 | 23,370 | 7.7 | 44.8 | 62.2 | 1,000 µs |
| 3 | 24,580 | 7.4 | 43.3 | 61.4 | 979 µs |

This commit removes nothing, so its figures include no garbage collection.

**A wrong test.** The first cluster test mixed GETs with a strict listing check, and reported 3 stale listings in 385. The checker requires a listing to show any write that a GET has
returned, but a GET can return a chosen record a moment before the listing shard has it and the writer is answered. The promise covers acknowledged writes.
The strict check now runs without GETs and with four times as many listings, and the contended mix runs separately.
