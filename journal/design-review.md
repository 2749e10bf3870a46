# Review of the code against the design

A model that wrote none of the code read it for schedules that lose or revive data, apply a write twice or late, remove a needed
copy, or block a partition for good, including preemption between two statements. This is one reading, not a proof: it missed the
read across a recovery that the simulation found on the same day (read rule 4 in [bugs-found.md](bugs-found.md)).

**Read:** all of `register`; the removal path of `fence`; the machine, references and removals of `object`; the write rule, surveys and
removal ordering of `blob`; move and drain reports; the listing's feed streams and commits; the controller's incarnations, permits and restricting changes.
**Not read:** listing splits, `fence/scans.go`, the controller's scheduler and restore, S3 parsing, and most of `storage` and `rpc`.

## Findings

Three bugs are fixed; [bugs-found.md](bugs-found.md) has their tests. No data race was found.

| Bug | Choice |
|---|---|
| A coordinator applied a write under an older bucket configuration than its gateway's. | The request names the bucket's revision. Requiring the gateway's whole revision would refuse writes after every unrelated change, and for as long as the controllers are down if only a standalone gateway has it. |
| An Install of more than 64 MiB failed at every attempt. | Each page is stored as copies of chosen records, which the protocol already allows. A larger batch would hold several copies of the partition in memory. Storing them below the floor of a replica that is not complete is new: read rules 1 and 2 ignore them until the switch. The simulation runs this path in every Install; the protocol model does not have it. |
| A device without records was drained without a checkpoint. | Every partition in which it holds a record or a copy needs one. |

These remain open:

| Finding | Condition | Possible fix |
|---|---|---|
| A write that starts after a restricting change has returned can take effect under the old catalog: with a revoked key, or as an unversioned overwrite. Voters refuse it, but a later ballot completes the coordinator's own copy. Found by reading, not reproduced. The first design has the same gap. | Gateway and coordinator both lack the change: they are cut off from the controllers, and no node with the change has contacted them. | Store the revision in the record, and supersede a stale proposal when a quorum without it proves that it was not chosen. |
| In the same state, a failed precondition is answered without a voter checking the revision. It changes nothing. | The same. | Send the revision with the confirmation of the ballot. |
| The switch of an Install still drops all void records in one batch. | A returning disk has about 200,000 in one partition. Emptying the disk recovers it. | Clear `complete_through`, then drop them in several batches. |
| A key cannot be written if a new coordinator must propose its record again and every copy of its inline blob is lost. | Three lost copies, which is beyond the fault model. | An administrator's order. |

## Accepted departures

| Departure | Why it is safe |
|---|---|
| An unknown outcome ends the ballot. | The ballot ends before the key's lock is released and before the round finishes, so neither an update nor a chosen mark can see the proposal as settled. |
| Acknowledged writes leave the history. | They are acknowledged only after a definite reply, whose record supersedes every attempt under a lower ballot. This relies on the transport never repeating a request. |
| Concurrent reads share a probe. | A group closes under the mutex before its read starts, and its members have the same `Access`. |
| A resolved read does not confirm the ballot. | It returns a chosen record at or above the highest that the reader's own quorum showed. |
| An Install reads several snapshots. | Each page checks that the source's checkpoint is unchanged. |
| Recovery copies only what no quorum holds. | Only together with read rule 4. |
| No quarantine of records, and no digest tree. | A corrupt index takes the device offline, which is stricter. |
| Only the controller detects an old disk. | An undetected rollback still recovers from a quorum without that device, unless all voters restart together. |

## Two replaced tests

**`TestHealthyClusterListsEveryAcknowledgedWrite`** is strict enough. P5 promises convergence within 60 s, and the design adds that a healthy
cluster lists every acknowledged write, which it checks. The first version also required writes that only a GET had seen, which nothing promises.
A write waits at most 500 ms for its shard, so the test can fail on an overloaded machine.

**`TestBinary/copies`** is strict enough for `locate` and `verify`: it requires fragment i, verified, on each of the 12 primaries, and the reports
for one and for five missing nodes. It tolerates further copies, which a hedged put may leave and no promise forbids. It waits for repair
first, so it is no evidence for P1; `TestAcknowledgedUploadsSurviveTwoLosses` is. Its earlier version was never committed, so only this one was judged.
