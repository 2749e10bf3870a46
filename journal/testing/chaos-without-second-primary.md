# The chaos scenario sent a write that the cluster must refuse

**Found by** a model, in the long run of that scenario.

**Symptom.** `scenario chaos --seed 876739606` failed in `recover_lost_quorum`: a PUT got `SlowDown` for two minutes. No promise was violated. The host was overloaded, which I first took for the cause.

**Cause.** The procedure keeps two of five voters down while it writes new objects with `If-None-Match`. In 3 of 10 runs both are primaries, and a [conditional write needs a second primary](../protocol/silent-record-loss-without-other-primaries.md) since the last release.

**Fix.** In that case alone, those PUTs have no condition. The faults and all checks are unchanged.

**Cost.** None.

**Test.** That seed, which fails without the change.
