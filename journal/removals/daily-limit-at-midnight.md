# Midnight opens a new daily limit, and a lifted hold is a backlog

A model judged two doubts about the breakers against their documented limits, by reading. The first has since been [fixed](breaker-window-exceeded.md) for the hour across midnight.

**Midnight.** A wrong rule that runs across midnight gets the limits of two days. So does a steady rule whose expiry was delayed until the evening,
and that must pass. A `time step` cannot pass the median clock, so it opens no limit that the calendar has not. A tripped breaker stays tripped.

**A lifted hold or a new tag.** The version's due time under the rule is long past, so the hourly limit applies. A mistaken tagging of many old objects
is the same accident as a mistaken new rule. `breaker reset --allow` covers an intended one.
