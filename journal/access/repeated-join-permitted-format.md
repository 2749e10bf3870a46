# A repeated join permitted the format of an unmounted disk

**Found by** a model's reading of the code, and reproduced in the test.

**Cause.** `join node` created `allow-empty` in every device directory whenever it wrote a new `node.toml`. After a host is reinstalled, its disks may not be mounted yet. The node then formatted the bare mount points.

**Fix.** The join reads the catalog, and creates the file only for devices without an incarnation. `NodeAdmission.IsExisting` could not decide this: a node that has never started must still be able to format its disks.

**Cost.** A join downloads the catalog once. A node that joins again with new disks needs `allow-empty` on them, as after any replacement.

**Test.** `checkRepeatedJoinPermitsNoFormat`, in the `membership` case of the command tests.
