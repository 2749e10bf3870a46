# An abandoned election made a complete log count as incomplete

A model found it by reading the code, after `TestElectionByCompleteLogsNeedsNoWitness` had failed under the race detector on an overloaded machine.

Votes that arrive after Raft has abandoned an election confirmed its term, in which nothing is appended. The candidate's log then ended in an earlier term
than the confirmed one, and counted as incomplete. So the next leader needed the witnesses, and served nothing while most nodes were down.

The controller now also remembers the last term of the log with which it has won. It costs nothing. `TestLogStaysCompleteAfterAnAbandonedElection` shows it.

The failed test was wrong too. It slept instead of waiting until the followers had probed the confirmed leader, and it assumed a single election. It now waits
for that event. A leader that is deposed before the others have probed it still leaves its successor to the witnesses.
Which of these causes made that run fail is unknown.
