# Controllers that listened on all interfaces were one candidate

**Found by** a model reader of `missed_changes.go`, who checked its claim that the stored vote is `RPCHeader.Addr`.

**Cause.** The claim is true, but that field was the listener's address, and generated configurations listen on `[::]:PORT` on every host. hashicorp/raft
grants a second request of a term if its `Addr` equals the stored vote, before it compares the logs. It also exempts the leader's address from
its refusal of candidates while it has a leader. Tests on one host never saw it, because their ports differ.

**Fix.** `EncodePeer` returns the controller's ID, which protects voters of earlier releases too. A voter also replaces the `Addr` of a request by its ID,
for candidates of earlier releases. The advertised address was rejected, because a move can give it to another controller.

**Test.** `votes_test.go` drives a real Raft. Without the fix it granted both candidates of a term in all four pairs, and voted although it had a leader.

## The rewritten ID is safe

The library (1.7.2) reads the ID of a vote request only in its two membership checks, which the Raft algorithm does not have.

| Question | Why not |
|---|---|
| Two leaders in a term | The vote is stored by `Addr`, which is set before the ID is rewritten. A candidate counts only the voters of its own configuration. |
| A lost entry | The library still compares the logs, and changes one server at a time, after a commit in the leader's term. |
| A removed controller leads or raises a term | With the entry of its removal it starts no election. Without it, its log is behind a majority of the others, so they see its real ID and refuse the pre-vote. |
