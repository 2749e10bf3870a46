# Controllers with slow disks issued no token

**Found** by a model tester, on real processes. With syncs of 0.35 s on all controllers, every `token create` failed, although
[other commands worked](../controller/slow-leader-disk.md). Certificate renewals use the same check.

**Cause.** A controller gave the leader 1.5 s, in attempts of 1 s, to confirm that the caller is not revoked. Its refusal named no leader, so the client extended no attempt.

**Fix.** The leader waits for its own confirmation, and the refusals of the others name it. On real processes, four tokens took 8 to 10 s each, and a join 18 s.
With one controller paused and normal disks, a token took at most 3.6 s.

**Cost.** The attempt that times out leaves an unused token in `token list` until it expires. No client has its secret.

**Rejected.** Longer fixed timeouts, which a client would also spend on each paused controller.

**Test.** `TestCredentialsAreIssuedWithSlowDisks`. It runs Raft on the real clock.
