# An unused cold ring stayed

This bug is [fixed](../controller/unused-cold-ring.md).
