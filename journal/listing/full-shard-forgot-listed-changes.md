# A shard on full disks forgot changes that pages had shown

- **Found by** a model tester. With three voters of a shard full, a restart of its node listed up to 184 deleted keys again for about 0.5 s, in 3 of 3 restarts.
- **Cause.** A page and a stopping node took a commit that lacked space for a success, and a shard that had grown did not use the reserve.
- **Fix.** A commit for which a page or a stop waits uses the reserve, and its failure fails the page. The tester's script then passed 3 of 3 restarts.
- **Rejected.** That change alone: only a shard with uncommitted updates reported that it was full, so each page would have admitted new keys.
  Feeders now poll a full shard, which tries to append an empty log record.
- **Cost.** Once the reserve is exhausted, a page with an uncommitted change gets 503 after 15 s.
- **Replaced test.** `TestFullShardKeepsListing` required the whole listing to succeed then, with at least the committed keys. A page without the uncommitted changes would have passed it.
  Its replacement is weaker on availability: it requires that page to fail, because omitting acknowledged writes would be a wrong answer.
- **Tests.** `TestFullShardCommitsBeforeAPageOrAStop`, `TestShardWithoutReserveRefusesOnlyPagesWithUncommittedChanges`.
