# An unsigned DeleteObjects took gigabytes through any bucket with a policy

A model tester sent 60 unsigned requests of 8 MB to a private bucket with one `Deny`. Each got a result of 32 MB, and the node died under a 3 GiB
limit.

**Cause.** Any policy deferred the whole decision to the entries of the document, and the result, which repeats each key escaped, had no reservation.

**Fix.** A requester whom no `Allow` and no ACL can permit the action gets 403 before its body is read. The result is [reserved](../gateway/unread-responses.md).

**Cost.** Such a requester gets 403, as without a policy, instead of 200 with an error for each key.

**Test.** `TestGateway/unread-document`, `TestGateway/unread-responses`.
