# A removed device moves its log to other devices

After a node was retired, `removals log` and the console had no entry for what it had removed. Nothing was timed.

| Option | Verdict |
|---|---|
| Replicate every entry | Adds a remote write to each removal, for an event that is planned and rare. |
| Store the log in the controllers | Up to 1 GiB for each device. |
| Export a file in `node remove` | The node logs until it is switched off, and the console cannot read the file. |
| Copy, with a cursor | A slot's offset is assigned before its commit, and an intent is later replaced in place, so a cursor skips entries. |
| Move: send any slot that exists, then delete it | Chosen. It has no progress to store. A lost reply duplicates entries, which the query merges. |

- The drain does not wait for the transfer, so a full or silent receiver cannot block a retirement. The log is at most 1% of the device, and starts with the data.
  In return the retired node stays among those that did not answer.
- A query asks nodes with removed devices first. Otherwise an entry that moves between two replies would be in neither.
- Adopted slots are older than their position, so a query for the newest entries reads back to a slot of the device's own.
- Wrong guess: the first cluster test waited for the retired node's `surplus-copy` entries. A leaving device keeps those copies, and logs only records and garbage.

## The health during a planned removal

With 14 nodes under load, `node remove` showed "since a device failed or started" for 55 s. Exempting the order from the device events was rejected:
they are found by comparing pointers, which is how an outage that began and ended between two catalogs is noticed. The health therefore stays `attention`
until the checkpoints finish, and the finding says that this is expected while partitions move.
