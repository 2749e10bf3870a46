# Listings held all decoded pages of a key

A model tester crashed a node with 400 concurrent one-entry listings of a key with 1,400 uploads, and with listings of versions. A model's reading had
found that all tenants shared 64 paging locks.

**Cause.** Each request retained every page with its attributes, for up to 64 keys at once, outside the memory pool.

**Fix.** Listings keep no attributes and hold one page at a time. They expand only as many keys as can fill the page. Each tenant has its own paging
locks, and reads at most 16 MiB of pages and manifests at a time.

**Cost.** A listing of uploads still reads all pages of a key.

**Test.** `TestListingsHoldOnePageAtATime`, `TestVersionPageReadsFewExcessVersions`, `TestPageLimitsBelongToOneTenant`.
