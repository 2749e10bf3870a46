# Refused uploads were not freed after the bound on abandonments

A model tester found both as regressions of the fix for [failed writes that exhausted the reserve](../storage/failed-writes-exhausted-the-reserve.md). Neither was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With three of five devices full, refused PUTs of 1.2 MB with long names filled the other two, by 506 and 510 MiB. | Those two stored every upload, and the bound refused its abandonment. | For a minute after a refused abandonment, a gateway asks the coordinator for a quorum with space before each upload. | `TestRefusedUploadsDoNotFillTheDevicesWithSpace` |
| 32 parallel PUTs of 8 MiB on filling disks left 52 MiB. | An upload counted as not stored once its first extent was refused, although the second was already in transfer. | It counts so only if every started extent was refused. | `TestUploadWhoseSecondExtentIsStoredIsFreed` |

**Cost.** One more round trip for each upload in that minute. The uploads that are in progress at the first refusal wait for space or become orphans.
