# An import succeeded while it kept objects that the source had deleted

A model tester found this on the unchanged binary of 98c747e1. The documented migration served 30 objects that clients had deleted at the source, and
every command exited with 0.

## Cause

`absent_at_source` and `changed_during_run` failed no command, and `finish` checked nothing.

## Fix

`--wait` and `imports wait` fail for every difference. `finish` needs a complete run without one. `--accept-differences` overrides that, and `--yes`
does not. The import still deletes nothing.

## Cost

A script that ran an import while clients wrote to the source needs the flag, or must expect status 1.

## Test

`TestBinary/import_differences`.
