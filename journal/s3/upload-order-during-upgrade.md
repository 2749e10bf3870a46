# Pages of uploads disagreed during a rolling upgrade

- **Found by** a model tester, who sent the pages of one ListMultipartUploads to an old and a new gateway in turn. 14 of 200 uploads were omitted.
- **Cause.** The [fix of upload markers](closed-upload-marker.md) sorted the uploads of one millisecond by ID at every cluster version. Old gateways list them in commit order.
- **Fix.** Before cluster version 3, new gateways page as the old ones do.
- **Cost.** Until then, a page after the marker of a closed upload repeats the uploads of its key.
- **Test.** `TestUploadsKeepCommitOrderBeforeClusterVersion3`.
