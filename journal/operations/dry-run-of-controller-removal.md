# The dry run of `controller remove` removed the controller

A model tester found this on the unchanged binary of 98c747e1. The command printed "Removed", and the controller exited for good.

## Cause

`requireConfirmation` returns nil for `--dry-run`, and relies on `commitChange` to stop. This command calls `ChangeControllers` instead.

## Fix

The command prints its plan and returns.

## Cost

None.

## Test

`TestBinary/dry_runs` runs every command that has the flag, and compares the catalog before and after. It fails for a command without an entry. Four
commands exit with 1 there, because they need damage or empty controllers, so only their early steps are covered.
