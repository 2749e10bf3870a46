# Test of the refusals for open losses, and of the upgrade to version 6

## Found and fixed

| Mistake | Effect | Fix |
|---|---|---|
| A node remembered a recovery epoch as stored although version 5 stores none, and no node restarts after the activation | After a rolling upgrade, the disks accepted a backup from before a rebuild of the previous release | The epoch is 0 until the activation, which therefore writes it |
| The late completion of a removal raised the time of every trash entry of its key | `--undelete --since` revived a version that a client had deleted before that time | From version 6 the times stay. The pending retention already protects the entries, and `trash list` computes its expiry from that |

## Changed tests

- **First barrier, seed 57.** The test was wrong. Its second fault skips 72 hours at 55 ms, which ended the simulated leader's one-hour timeout before its barrier could finish.
  The real leader has no such timeout, and listings must still answer within a minute of the last fault.
- **A count of imported versions** had been loosened for a race with the queue. The test now drops that delivery, and has its exact count again.
- **The mirrored expiry above a breaker's limit** no longer checked its refusal. It now finds it in the reply.
- **Two tests of gated changes** were deleted although version 6 uses the mechanism. They are back, as is the expected failure for an accepted, outdated backup.
- **Three tests that lock the upper version** assert what they did. A fourth covers the lock on the lower one.

## Nothing found

- A rolling upgrade of 12 nodes from b96b50ed under the recorded load, and a rollback of the controllers and five nodes before the activation. A script that keeps running the earlier
  release's commands delays the activation, which `status` reports.
- Two sites of different releases, in both directions: a backfill, deletes from the newest version down, writes at both sites after a failover, and a failback.
- 96 simulated failbacks in which only the new primary writes, with each combination of rules at both sites. No new refusal stopped one.
