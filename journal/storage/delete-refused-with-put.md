# On full disks a DELETE was refused together with a PUT

- **Found by** a model tester. While clients retried PUTs of a key, 11 to 16 of 100 DELETEs of it got `SlowDown`.
- **Cause.** The queued updates of a key share one proposal, which may not use the reserve if it adds a blob. All of them got its refusal.
- **Fix.** No device has stored such a proposal, so the coordinator evaluates and proposes each update alone. The tester's script then had 100 successes.
- **Cost.** A second evaluation of the updates of a refused proposal.
- **Test.** `TestDeleteIsNotRefusedWithAPutOnFullDevices`.
