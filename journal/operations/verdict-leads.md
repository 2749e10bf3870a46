# Leads on quorum verdicts and node starts

A model went through these. None changed the code.

| Lead | Result |
|---|---|
| `loadServices` has no timeout | By reading, the storage watchdog turns a hung call into an error after 15 s, and the disk is then omitted. A disk that is only slow delays the start. Not run. |
| The skipped keys of a replica have no bound | True, but they are at most the undecided writes of one partition. In a simulation with 4,096 names of 1,000 bytes, which is the request limit of a gateway, an empty voter recovered and the checkpoint finished. With 16,000 it recovered, but the run timed out before the checkpoint. By calculation, about 30,000 such names exceed a message. |
| An unreadable record blocks listing pages without limit | By reading, only while it is unreadable and all its voters run, as after a lost quorum. Its write may be acknowledged, so the alternative is a page that omits it. The shard repeats the read every 500 ms. Not run. |
