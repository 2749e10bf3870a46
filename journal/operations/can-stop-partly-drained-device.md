# `can-stop` approved a partly drained device

**Found by** a model, by reading the limits of [the first fix](can-stop-undrained-device.md).

**Symptom.** On real processes, `ring abort --all` held a drain after its first moves, and `node can-stop` approved the draining node.

**Cause.** The obstacle `undrained` applied only to a device on no list. The copies that replace those of the partitions it has left are equally unread before that.

**Fix.** Every running device that is draining is an obstacle. The same steps now give exit status 1 until the drain ends. Other nodes can still stop.

**Cost.** `can-stop` of a draining node or its zone waits for the whole drain, and so for `ring resume` if moves are held. `device stop` needs `--force` meanwhile.

**Test.** `TestPartlyDrainedDeviceCannotStop`.
