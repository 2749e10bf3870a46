# Concurrent uploads that could not all fit were all admitted

A model found this by reading the code.

**Cause.** A device compared each upload with its free space on its own.

**Fix.** It adds what the tenant's other uploads of the last 5 s have yet to send.

**Cost.** An abandoned upload counts against its tenant for 5 s. An upload that sends less than one extent in 5 s is not counted between them.

**Test.** `TestConcurrentUploadsMustFitTogether`.

A sum over all tenants was rejected: one tenant could then exclude the others by declaring sizes.
