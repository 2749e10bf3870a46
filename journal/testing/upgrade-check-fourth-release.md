# Upgrades to cluster version 4 and a fresh clone, checked as an operator

The archives show that old files open. They do not show that a loaded cluster upgrades without an error, or that the new capabilities work on old data.
A model that wrote none of the upgrade code therefore followed the changelog and the runbooks. All processes ran on one machine of 32 cores,
at a load average of 50 to 180. The scripts are not in the repository.

## Method

The old release deployed 3 controllers and 14 nodes with join tokens and 128 partitions. Seven nodes had an `index_directory`, and four had two devices.
Clients used the packaged HAProxy configuration, and repeated no request.

| Part | Contents | Check |
|---|---|---|
| Fixed data | 538 hot and cold versions of 0 bytes to 13 MiB, with multipart objects, copies, paged versions, delete markers, tags and three checksum algorithms; 72 locks; 8 open uploads | SHA-256 of the written bytes; 1,030 answers against those of the old release; each lock refuses a DELETE |
| `ringstore bench` | 200 operations per second of 11 kinds on 1,500 Zipf keys of 1 KiB to 2 MiB, 40% cold | Each answer online, then `verify` and `verify-listing` |
| Four boto3 writers | Versions with a tag and a legal hold, or multipart | A read after each write; later every acknowledged version |

## Results

**Rolling upgrade from `3f63cf64`.** The controllers and 13 nodes with their daemons were upgraded one at a time. `encryption enable` and a transition rule were
still refused. Three nodes and all controllers then went back and were upgraded again, and the last node activated version 4. The devices moved their blobs to
containers under the load. The old node and controller exited afterwards, and the new ones started again.

| Build | Operations | Versioned writes | Errors | Wrong answers | p99 | Slowest | Stale listings |
|---|---|---|---|---|---|---|---|
| `dfc1a44e` | 56,607 | 3,237 | 0 | 0 | 146 ms | 3.2 s | 9, and none after the load |
| `9af84737` | 56,887 | 3,413 | 0 | 0 | 81 ms | 3.1 s | 11, and none after the load |

**New capabilities on old data**, on `9af84737` after one restart of all processes. `encryption enable` under load gave the documented 503 to one of 2,411 operations.
Old uploads were completed before and after it. The next 10,260 operations had no error, during encrypted copies, transitions of 28 old versions with their events, temporary
credentials of an old key, a rate limit, an import, replication to a second cluster, a controller's replacement and a move to a device class. All checks also passed after
`node recover-index` of a migrated device, a rotation, SIGKILL of all processes, and a restore of the backup from before the upgrade.
The second rolling upgrade was followed by the same steps, which passed without any error.

**Killed under load.** `20e8039`, `b0d198e` and `3f63cf64` each got SIGKILL in all 31 processes. `dfc1a44e` and `9af84737` each passed every check above, and
`ringstore verify`, in three states: after its first start; after a restore of the old release's backup; and on a copy of the crashed data whose controllers were emptied
and restored at once, with every node then killed twice. A bucket from after the backup survived. Encryption was then enabled, and old uploads were completed.

**A fresh clone** of `cda3c540` ran the README's Run section, with two killed nodes and a resumed cluster, and `scripts/test-release`.
Its Debian package was installed with `apt` in an overlay root, and deployed by `deployment.md` on 14 hosts with their own roots and network namespaces,
with 28 devices and 16,384 partitions. It served 34,500 operations of `mix` (4 to 64 KiB, 30% cold) in 30 s without an error or a wrong answer.

**The archive** `formats-4.zip` has 6 MB. Ciphertext does not compress, so the usual objects would have taken about 90 MB. The writer therefore enables encryption
after them, and adds objects of up to two chunks. The archive has no SSE-C or SSE-KMS object, encrypted container, event queue, import, link or site.

## Failed runs

None was a fault of the product.

| Symptom | Cause |
|---|---|
| 4 of 28 old versions did not transition under `Days: 0`. They were the old uploads completed after the upgrade, which suggested a format bug. | A rule is due at the next day boundary, and the run crossed midnight UTC between the 24 and the 4. With `lifecycle-day=10s` all 28 moved. |
| The same run ended at `replication unlink`. | The script lacked `--yes`. |
| The package's `cluster create` could not write `/var/lib/ringstore`. | The overlay's lower layer already had that directory, owned by root. `postinst` keeps the owner of an existing one. |

## Not covered

Power loss, hard disks, an upgrade during a move, two rolling upgrades from the second release, and the README's tests on 2 cores.
No systemd ran: a script executed the units' commands without their sandboxes, so `scripts/test-units` was not run.
