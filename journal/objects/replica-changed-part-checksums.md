# A replica replaced the part checksums of an upload without an algorithm

**Found by** a model tester.

**Cause.** The import's upload gave all parts the algorithm of the version.

**Fix.** The requests for the parts' sizes also show their algorithms. If one differs, the upload declares none, as at the source.

**Cost.** One more request for a linked version of one part. An import does not ask for a single part, and earlier copies keep their checksums.

**Test.** `TestImportedPartsKeepTheirChecksumAlgorithms`.
