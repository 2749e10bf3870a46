# A pass removed at most 1,024 versions of a key

A model tester found it on real processes. A rule or a purge left the rest for the next periodic pass, so a key that was overwritten every few seconds grew
forever.

**Cause.** The plan of a key is limited, and the scan went on to the next key.

**Fix.** The next plan begins with the same key, up to 256 times and while its first removal changes. Otherwise the pass counts as failed, and is repeated
early.

**Cost.** Later keys wait for that one.

**Tests.** `TestOnePassExpiresAllVersionsOfKey`.
