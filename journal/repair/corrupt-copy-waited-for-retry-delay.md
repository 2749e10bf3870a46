# A corrupt copy waited for the retry delay of an outage

**Found.** A model tester killed one holder of a hot object, waited 150 s, corrupted another replica and ran `locate`. The copy was replaced after 120 s,
against 3 s without the outage. The delay grows to 30 minutes, although repair is promised about 5 s after a corrupt read.

**Cause.** A node repeats its report of a corrupt copy until that is replaced. `recordCorruption` told a repeated report from a new one by whether the key
was already incomplete, and an outage makes every key of the partition incomplete. It also ignored all reports while the backlog's keys did not fit in memory.

**Fix.** The daemon remembers the reports of the last one to two minutes, at most 4 MiB of each. Any other report makes an attempt due.
A key that is corrupted again within that time was [fixed later](repeated-corruption-waited.md).

**Test.** `TestCorruptCopyIsRebuiltPromptlyDuringOutage`.
