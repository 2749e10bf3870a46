# `dev` could not resume on other ports

**Found by:** the tests, in the unreleased fix for rolled-back controllers.

**How it showed.** The start failed with "most nodes have not confirmed their catalog".

**Cause.** Restarted controllers accept a change of address only once a node has polled, and `dev` made it before starting any.

**Fix.** `dev` starts the nodes first.

**Test.** `TestFaultsGrowthAndResumeAtOtherPorts`, `TestEarlierFormatsOpenWhole`.
