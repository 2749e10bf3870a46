# A small hot PUT counted a replica on a dead node

**Found by** a model's reading of the code.

**Symptom.** In a simulated cluster, a voter died while another was slow. The PUT succeeded with two live replicas.

**Cause.** The votes for a record are the receipts of its inline blob, and nothing confirmed them.

**Fix.** After such a round of over 500 ms, the coordinator asks its voters for their status. If one fails, it repeats the round, in which a handoff replaces that voter.

**Cost.** One round trip without a sync after a slow round.

**Tests.** `TestSmallPutReplacesReplicaLostDuringSlowRound`.
