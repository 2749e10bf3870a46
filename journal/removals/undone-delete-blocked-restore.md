# A delete that `--undelete` had undone blocked a later restore

Found by a model, by reading, and reproduced on real processes. Breaks R8.

- **Symptom:** a client deleted a trashed version by its ID, and `trash restore --undelete` returned it while another version stayed in the trash.
  After a second purge or expiry, the restore left that version in the trash and blamed a client. If it was the current one, nothing returned, and a GET got 404.
- **Cause:** `DeletedRanges` was cleared only when the trash became empty.
- **Fix:** a restore drops the ranges that cover no remaining entry. The coordinator cannot read trash pages, so a version that enters the trash also drops
  the range of exactly its timestamp. That also corrects the records of earlier restores. No format changes, and there is no cost.
- **Limit:** a merged range, or that of the first release's trash, stays whole while it may cover a trashed version. Its versions need `--undelete` again, as documented.
- **Tests:** `TestRestoreIgnoresDeleteThatWasUndone`, `TestRestoreIgnoresMergedDeletesThatWereUndone` and `TestRestoreKeepsDeleteThatWasNotUndone`.
