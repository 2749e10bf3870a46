# Writes that only handoffs held stayed unlisted

- **Found by** a model tester, who killed two primaries while the third was paused, without a majority of the controllers.
- **Symptom.** Listings omitted 10 to 15 acknowledged keys for as long as the two nodes were not marked down.
- **Cause.** Only a coordinator feeds the index. The surviving primary knew of no change, and a handoff asked for a coordinator only after `FindCheckpoint`, which needs all primaries.
- **Fix.** If that call fails, the handoff still asks for a coordinator, though not for a checkpoint.
- **Cost.** While a primary is unreachable, each handoff with changes sends one request for each partition and report interval.
- **Test.** `TestWriteThatOnlyHandoffsHoldIsListedWhileItsPrimariesAreDown`.
