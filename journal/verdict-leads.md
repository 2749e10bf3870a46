# Leads on quorum verdicts and node starts

A model went through these. No code changed.

| Lead | Result |
|---|---|
| `HasLostKey` causes a false `quorum_lost` | Not reproduced in one run on real processes, with a failed PUT, two replaced disks and two nodes down. Not refuted: the flag names no key, so voters that have lost different keys add up. |
| `loadServices` has no timeout | By reading, the storage watchdog turns a hung call into an error after 15 s, and the disk is then omitted. A disk that is only slow delays the start. Not run. |
| The skipped keys of a replica have no bound | Not examined. |
