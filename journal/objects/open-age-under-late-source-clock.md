# Open: a source's late clock shortens lifecycle ages

**Found by** the models that fixed [the same mistake for locks](lock-under-foreign-clock.md). Another model reproduced it on a simulated cluster.

**Symptom.** The source's clock is 3 days behind. A version that it has just written is due at once under a rule of one day. That acts after `finish` or a failover. No wrong clock should shorten an age. The version goes to the trash.

**Cause.** An age starts at the source's `LastModified`. Only a lock stores the offset between the two clocks.

**Not attempted.** The same offset could delay the age. It would not cover a clock that was corrected before the transfer.

**Test.** `TestLateSourceClockShortensNoAge`, expected to fail.
