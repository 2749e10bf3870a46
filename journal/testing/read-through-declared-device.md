# The read that seemed to use a declared device came from voters that had not yet stopped

`TestDeclaredDeviceBehindANetworkCutIsFenced` once [saw a read answered](trusted-voters-review.md) after it had sent SIGSTOP to two of the four other voters.
A model repeated that step on real processes, at a load average of about 200 on 32 cores. Each round read 48 keys, which had been overwritten after the declaration.

| The declared node | After SIGSTOP to the two voters | Rounds | With an answer | With the old value |
|---|---|---|---|---|
| Is frozen, so it cannot vote | Read at once, as the test did | 150 | 36 | 0 |
| Runs | Wait until all their threads have stopped | 70 | 0 | 0 |

In 113 rounds of the first row, a voter was not yet stopped when the reads began. `kill` only queues the signal, and the threads of a process run until one of them has taken it.
So the symptom occurs without any vote of the declared device, and never when that is the only possible vote. The original run left no log, so this shows its cause by reproduction only.

**A second way to an answer.** In longer runs, reads succeeded from about 11 s after the declaration. The node's log showed that it had reached the controllers again, and restarted its device
as one with lost data. The test cuts only the connections that the node opens, so one that the leader had opened probably served it. No answer had the old value.
The test itself pauses the two voters directly after it resumes that node, and no recovery can finish without them.
