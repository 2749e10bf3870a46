# GetObjectAttributes and partNumber numbered parts differently

A model tester completed an upload with the parts 1, 3 and 4. GetObjectAttributes listed those numbers, and `partNumber=3` returned the bytes of part
4.

**Cause.** `selectPart` counts positions, and `HeadWithParts` returned the numbers of the upload.

**Fix.** Both use positions.

**Cost.** GetObjectAttributes no longer shows the gaps of an upload.

**Test.** `TestGateway/part-gaps`.

Selecting by the uploaded number was rejected: a client that downloads the parts 1 to `x-amz-mp-parts-count` would fail on such an object. Amazon was
not available for a comparison.
