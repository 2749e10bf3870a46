# One missed probe made a voter count as failed

A model found it when `TestReconfigurationReplacesAllControllers` failed under the race detector on an overloaded machine: the removal of one of four
running controllers was refused with "another controller does not work".

A removal or a move judged each voter by one probe, one handshake and one key exchange. A brief pause or a pending redial fails those. If that hit the
controller to be removed, the guard that keeps three working voters was skipped.

The leader now repeats the inspection of a failing voter for 3 s. An addition, which never used the result, inspects nothing.
Cost: a removal or a move takes 3 s longer while a voter is down. `TestVoterThatMissesOneProbeHasNotFailed` shows it.
