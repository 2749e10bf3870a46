# A delayed start request ended the next process

**Found.** A model tester held the start request of a killed node until its successor had an incarnation. The successor exited with
"confirms incarnation".

**Cause.** The controllers refuse a delayed request only after a confirmed start. Before that, it supersedes the new incarnation.

**Fix.** The node starts its devices again if the confirmation is refused, up to four times. It has not voted by then.

**Cost.** Those devices are surveyed, as after a crash.

**Tests.** `TestStartOutlastsDelayedRequestOfKilledProcess`.
