# `can-stop` approved a device that was still draining

**Found by** a model, by reading. A unit test confirmed the verdict; it was not run on real processes.

**Cause.** The command judged only the partitions that list a stopping device. A device that has left all lists can hold the only intact copy of a blob until its drain has read the replacements.

**Fix.** Such a device is the obstacle `undrained`, also for `device stop`.

**Cost.** Both wait for the end of the drain. If a lost blob blocks that, `device stop` needs `--force`.

**Limit.** A device that was still on some list was judged by those partitions alone, until [a later fix](can-stop-partly-drained-device.md).

**Test.** `TestUnlistedDeviceCanStopOnlyOnceDrained`.
