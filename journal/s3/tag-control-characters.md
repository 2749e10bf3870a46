# A tag with a control character made the tags unreadable

A model tester stored one through `x-amz-tagging`. GetObjectTagging then returned XML that SDKs refuse.

**Cause.** Only UTF-8 and the length were checked.

**Fix.** Such a tag gets `InvalidTag`. In XML requests, only the keys of DeleteObjects may have characters outside XML 1.0.

**Cost.** Tags that are already stored stay until they are replaced.

**Test.** `TestGateway/control-characters`.
