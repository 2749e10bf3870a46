# `status` advised a rebuild because of a slow voter

**Found by:** A model tester.

**How it showed.** With two empty disks and one paused voter, `status` reported lost data.

**Cause.** The report treated a voter that had not answered like one that is marked down.

**Fix.** Such a partition gets the finding `voters_silent`, and `partition show` calls its quorum unknown.

**Test.** `TestSilentVoterIsNoReasonForARebuild`.
