# Serve only from cluster version 5

**Problem.** Three cluster versions served from one build, through 66 gates. Version 3 alone needed four mechanisms that later versions had replaced: reinstatement,
the settlement by readers, the handover from former primaries, and the confirmation of a catalog without witnesses. Every change of the hot path had to keep them working.

**Decision.** Delete them, and the gates outside the controllers' state machine. That machine replays old Raft logs, so it keeps the gates that it asks. All decoders and migrations stay.

**The first barrier.** A release below version 4 returned from a revocation without settling earlier proposals, and left that to each read. Without that rule, a read could miss a
proposal that becomes chosen later.

| Option | Result |
|---|---|
| Keep the settlement by readers until the first barrier | Keeps the largest branch of the read path for a few seconds of one upgrade |
| Let each partition serve once it is settled | Needs a settled revision in every reply, which is the same mechanism |
| Refuse every client's access until `BarrierRevision` is set | Chosen. One check in `Map.CheckKey`, and a fast 503 in the gateway. One partition without a quorum then delays all buckets, and `status` says so |

**Refusing older processes.** The first design answered them with `CodeForbidden`. A controller exits on that code, so one new controller, started by mistake, would have stopped
the two old ones. The refusal is `CodeConflict`, and the new process is the one that exits.

**Wrong guesses.** Only revocations were to be accepted before the activation. The archives then failed to open on other ports, so new addresses are accepted too.
A simulated leader gave up its first barrier after an hour, and a seed with an outage of three days never served.

**The digest of a restore** was trimmed to equal the encoding of every earlier release. It is now the plain encoding. Between a node of this release and one of the previous, a
restore of the trash is refused as a changed key, which is safe, and ends with the upgrade.
