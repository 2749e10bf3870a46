# Work that can wait between its check and its effect

A model read the internal requests after the [late removal](../removals/late-removal-after-cancel.md). Only the first four rows changed, and have new tests.

| Work | What keeps it from acting late |
|---|---|
| Removal of a version, upload, part or trash; paging by a node | An intent, and a limit of 20 s at the voters. |
| [Restore](../removals/late-restore.md) | The same, a digest and a deadline. |
| [A client's write](late-write-after-revocation.md) | Its revision, its deadline, and settlements. |
| [Completion of a write with a blob](../objects/late-put-without-blob.md) | A survey of the blob. |
| Raising a fence, abandoning a write | Both keep the record's value. |
| Report of a purged partition or a finished move | It names the bucket's revision or the placement epoch. |
| Configuration or deletion of a bucket | It names the bucket's revision and that of its authorization. |
| `device stop` | [A reservation](../operations/concurrent-device-stops.md) that expires. With `--force` there is no check. |
| Another administrative command that timed out | Nothing: it may still take effect. |
