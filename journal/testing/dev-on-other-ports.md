# `dev` could not resume on other ports

**Found by:** the tests, in the unreleased fix for rolled-back controllers.

**How it showed.** The start failed with "most nodes have not confirmed their catalog".

**Cause.** Restarted controllers accept a change of address only once a node has polled, and `dev` made it before starting any.

**Fix.** `dev` starts the nodes first.

**Test.** `TestFaultsGrowthAndResumeAtOtherPorts`, `TestEarlierFormatsOpenWhole`.

## It then hung on overlapping ports

**Found by** a model tester, in that fix. With `--base-port` raised by 1, `dev` neither became ready nor exited.

**Cause.** It retried every refusal of the change, also that a new address belongs to another node.

**Fix.** That conflict ends the start. In the rerun, `dev` exited with 1 and named the address.

**Test.** `TestResumeAtOverlappingPortsFails`.

## It kept the refused port

**Found by** a model. After that refusal, a start without `--base-port` failed in the same way.

**Cause.** The layout was saved before the controllers had accepted the addresses.

**Fix.** A provisioned cluster saves it afterwards.

**Test.** `TestResumeAtOverlappingPortsFails`.
