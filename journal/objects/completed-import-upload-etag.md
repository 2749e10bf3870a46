# A client that completed an import's upload got the source's ETag

**Found by** a model tester.

**Cause.** The response was formatted from the upload's attributes, with the identity at the source, which only the stored version dropped.

**Fix.** The response drops it too.

**Cost.** None.

**Test.** `TestCompletedUploadOfAnImportHasItsOwnETag`.
