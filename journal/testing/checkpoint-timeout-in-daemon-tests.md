# Daemon tests timed out on a deferred checkpoint

**Found by** a model.

**How it showed.** Tests of `internal/service/daemon` failed with `timeout: checkpoint` in four of six seeds, so an unrelated change of timing could fail them.

**Cause.** The tests were wrong. `waitForCheckpoint` allowed 60 s, but a checkpoint of few, fully acknowledged changes
[may wait for 20 intervals](../../docs/protocol.md#checkpoints), which are 100 s in these tests. The bound of 1 to 4 intervals concerns the start of repair,
which the deferral does not delay.

**Fix.** The 60 s begin once the coordinator reports that the checkpoint cannot be deferred, or after the longest deferral. So a checkpoint after a fault has the same
limit as before. None of the six seeds has that timeout now.

**A second cause.** Three tests that count the requests of a move failed in some seeds too. Unlike the controllers, the test cluster let the start of a move
make the survey obsolete, so a scan raced with the move. They now carry the survey over, and pass with 40 seeds.
