# A refused command forked the catalog in an upgrade

A model tester found this on the unchanged binary of 98c747e1. The third release refused a join with the zone `paris/rack1`. After a rolling upgrade,
the health was `catalog_forked`. A refused rate limit did the same in a step back to the third release. Under a leader of the third release, the
commands for rate limits and classes exited with 0 and had no effect.

## Cause

The leader appended a command before the state machine judged it, so every release that replayed the log judged it again. The fourth release accepted
a slash without a gate, and the third ignores fields that it does not know. Gates were spread over the client, the leader and the state machine.

## Fix

`AdminChange.CheckGates` names the version that each field needs. The client calls it before the request, and `leader.appendCommand` before every
append. The state machine again refuses a slash below version 4. Before the initialization, the nonce of a join shows which release has drawn it.

Rejected: running each command on a copy of the state before the append. It costs a copy per command, and does not help with entries that earlier
leaders have already logged.

One case has no fix, because two released programs disagree: a controller cannot go back to the third release while its log holds a rate limit that a
leader of the fourth has refused.

## Cost

A command that uses a gated field asks the leader for its status first.

## Test

`TestLogsOfEarlierReleasesReplayIdentically` replays 414 logs with 14,692 entries, and compares each refusal and digest. To record them, a temporary
patch of each release wrote every command that its tests of `state` and `monitor` applied, plus zones with a slash for the third. That release then
computed the outcomes. `TestGatedChangeDoesNotEnterTheLog`, `TestClientSendsNoChangeThatTheLeaderWouldMisread` and
`TestEachFieldThatAReleaseLacksIsGated` cover the checks.
