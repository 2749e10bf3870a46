# The upgrade from 20e8039, and ceph/s3-tests, checked on the release candidate

The stored fixtures show that old files open. They do not show that an operator who follows the changelog keeps everything, so a reader who
wrote none of the product ran the upgrade as a user. The tested commit is `387eebd`. All processes ran on one machine, over loopback, at a load
average of 130 to 190 on 32 cores. The client was boto3 1.43.107. The scripts are not in the repository.

## Data

`20e8039` ran 14 nodes with 256 partitions and `lifecycle-day=10s`. It received:

- 2,134 hot and cold versions of 0 bytes to 33 MiB, with metadata, tags, three checksum algorithms or none, multipart objects and copies;
- keys with 400 writes, delete markers, null versions, suspended versioning, and 40 versions under a retention or a legal hold;
- 32 open uploads, with and without a checksum algorithm, a lock or parts;
- 306 trashed entries, from expiry of current and noncurrent versions and from a purge;
- lifecycle rules, a valid policy and one that is now invalid, ACLs, CORS, a quota, and read-only, scoped and revoked keys.

Then all 31 processes got SIGKILL within 11 ms, under `ringstore bench` (490 operations per second, half of them writes) and eight boto3 writers.
The new binary started on the old configuration files, controllers first, and the changelog's steps followed.

| Check | Result |
|---|---|
| Health | `degraded`, then `ok` after 5 s |
| SHA-256 of 1,822 versions against the written data | Equal |
| 2,903 answers against those of `20e8039`: headers, parts, ranges, tags, locks, ACLs, five listings, bucket documents | Equal, except that 8 lifecycle documents gain `TransitionDefaultMinimumObjectSize` |
| 63 access decisions for 7 requesters; lists of tenants, keys, buckets, quotas, purges, settings and trash | Equal, apart from new fields |
| 426 versioned writes of the last 12 s; `bench verify` and `verify-listing` of 6,000 keys | None lost or wrong |
| DELETE of the 40 locked versions | All refused |
| `trash restore` of five buckets, and deletion of the 34 markers of the old expiry through S3 | 556 answers equal those before the expiry, version IDs and times included |
| A trashed key that a client overwrote; one that it deleted 12 s later | The first stays. The second returns only with `--undelete --yes`. |
| The 32 uploads get another part and complete | Right bytes; the two with a lock keep it |
| New objects under the old lifecycle rules | The two that match expire, and no other object does |
| `trash-retention=5s`, `checkpoint-interval=1s`, `orphan-age=1m` and `tombstone-retention=10s` for 2 minutes, with over 4,000 removals | All 2,163 versions intact |
| `verify` | 0 degraded, lost, misplaced or corrupt |
| The old binary on a migrated node and controller, also with `--allow-empty` on a controller | Refused. The new binary starts again afterwards. |

A copy of the crashed cluster was upgraded a second time, with each new controller and node killed five times 20 to 600 ms after its start.
The checks from health to the completed uploads gave the same results, without `verify-listing` and `--undelete`. The kills were not aimed, so some preceded the migration.

One node of that run exited by itself with `device=4 confirms incarnation=2, but ...`, and started normally the next time. The probable cause is
that the request of a killed predecessor was applied between this process's start and its confirmation, which the node does not retry. 80 further
kills and restarts on a small cluster did not reproduce it. The packaged unit restarts such a process.

**The checker can fail.** Seven changes were made through S3 afterwards: one bit of a 33 MiB object, one version among 400, two legal holds,
one tag set, one CORS document and one key of the bench. It reported each, and nothing else.

**Not covered:** power loss (see [upgrade-and-health-on-machines.md](../measurements/upgrade-and-health-on-machines.md)), and an upgrade during a move or a rebuild.

## Commands and configuration

One script ran 128 commands from the old `commands.md`, `deployment.md` and `runbooks.md` on 7 joined nodes and a gateway, whose files used every
documented key. It ran three times: old throughout, old and then upgraded, and new throughout. It replaced, added and retired a disk, added, removed and
rejoined a node, replaced a controller's directory and host, and restored a backup of the old release.

Exit codes, JSON fields and their types differ only for `trash restore --overwrite`, which the changelog names. That is also the only flag
missing from the help of the 97 old commands, and no flag's printed default has changed. No scraped metric or label name has disappeared.
`node add`, `node replace` and `device replace` ran only with `--dry-run`, `partition rebuild` had nothing to rebuild, and the
authority's stage files were written but not installed. The machine does not run systemd, so the units were only read.
The upgraded run was repeated on `a67bb1e`, after later product changes, with the same exit codes and intact objects. Nothing else was repeated there.

The changelog lacked these steps, and now has them:

| Gap | Found by |
|---|---|
| An old key gets 403 when it puts a policy again that has a `Deny` for `*`. The step needs the root key. | Following the changelog |
| `--undelete` needs `--yes` in a script. | The first restore script |
| A `partNumber` above the count gets 416. | ceph/s3-tests |
| The packaged units no longer renew the certificates in `/etc/ringstore`, which two old runbooks use. Moved TLS files need new paths. | Reading the units |
| `time step` no longer expires anything, and a join may await approval. | Comparing the docs |

## ceph/s3-tests

Commit `5b398711`, set up as in `docs/s3-compatibility.md`, with 8 workers that each had their own tenants.

| Build | Scheme | Passed | Failed by timing |
|---|---|---|---|
| `20e8039` | HTTP | 562 | 2 |
| `387eebd` | HTTP | 551 | 0 |
| `387eebd` | HTTP, `lc_debug_interval = 14` | 551 | 0 |
| `387eebd` | HTTPS; `100_continue` failed because the client did not trust the certificate | 546 | 3 |
| `387eebd` | HTTPS, with `SSL_CERT_FILE` | 548 | 2 |

Without the timing, that is 564 against 551. One case is gained, `object_acl_full_control_verify_attributes`, and 14 are lost, all to deliberate changes:

| Lost cases | Now | Amazon |
|---|---|---|
| 9: `put_object_ifnonmatch_{good,failed}`, `put_object_current_if_match`, `{,multipart_}put_object_if_match`, `{,multipart_}put_current_object_if_{match,none_match}` | 501 for `If-None-Match` with an ETag | The API reference says "Expects the '*' (asterisk) character", and [a user's report](https://github.com/aws/aws-sdk-ruby/issues/3144) shows `NotImplemented`. |
| 1: `delete_object_if_match` | 404 for an absent key | The suite marks it `fails_on_aws`. [A measurement](https://github.com/ministackorg/ministack/issues/1475) shows 404, also over a delete marker, where the user guide says 412. |
| 1: `bucket_policy_multipart` | `MalformedPolicy` for `s3:PutObject` on a bucket's ARN | Not found in Amazon's documentation. A third party's article shows the same refusal for `s3:GetObject`. |
| 3: `{multipart,multipart_single,non_multipart}_get_part` | 416 `InvalidPartNumber` | Not found in Amazon's documentation, so this is the weakest claim. Several implementations attribute 416 to Amazon; Apache Ozone follows the suite. |

The first nine stop at the 501, before most of their assertions on `If-Match`. Those conditions were therefore sent separately, for PutObject and
CompleteMultipartUpload, with and without versioning: all 44 statuses were right.

`lifecycle_expiration_date` failed once in four runs of the new build, and was not on the list of unstable cases. The expirer had removed an object
under a rule dated 2015 before the case's first listing, which is a correct answer.
