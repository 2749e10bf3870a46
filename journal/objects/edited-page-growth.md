# Tagging old versions wrote a quadratic amount of data

A model tester tagged 700 one-byte versions of one key. After 4 MB of tags, devices of 512 MiB were full for all tenants.

**Cause.** Each edit writes its whole page, and no edit split one.

**Fix.** From cluster version 3, a page of 256 KiB is split before an edit, in one update. A key without room for more pages refuses edits that add
bytes to such a page; locks can always change.

**Cost.** An edit still writes up to 256 KiB. The 700 edits left a five-node cluster directory of 692 MiB, against over 2 GiB after 330 before.

**Test.** `TestEditedPagesAreSplit`, `TestFullKeyAcceptsOnlyEditsThatAddNoBytes`.
