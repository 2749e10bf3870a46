# A weekly comparison was skipped if no daemon ran in its slot

**Found by** a model, by reading. It was shown only in the simulation.

**Cause.** A daemon knew only the slots that it had seen pass.

**Fix.** The comparison has no schedule of its own. It falls due with the weekly survey, whose last time the controllers store. No format changes.

**Cost.** A partition's survey and comparison run at about the same time. A restart during the survey can repeat the comparison.

**Limit.** A restore of the controllers discarded the surveys, so a slot that passed before it was not made up. That was [fixed later](comparison-lost-in-restore.md).

**Remainder.** If a survey had ended after the slot, only one node stored that the comparison was due. That was [fixed later](comparison-lost-with-node.md).

**Failed attempt.** Running the job every second instead of every minute shifts the simulation's random numbers, and failed eight unrelated tests.
Their `waitForCheckpoint` waits 60 s for a checkpoint that may be deferred for 100 s, so they depend on the seed. With a longer wait they passed,
but `TestRequestCountsOfSmallMove` counted one more survey. The job keeps its interval.

**Test.** `TestComparisonFollowsSlotWithoutDaemon`.
