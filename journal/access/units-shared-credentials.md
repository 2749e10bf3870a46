# The packaged gateway could read the node's credentials

**Found.** By a model: `/var/lib/ringstore-node/node.pem` was readable in the unit of the gateway.

**Cause.** Both units have one user, and hid only the originals in `/etc/ringstore`.

**Fix.** Each masks the other's state directory. The package creates both, because systemd masks only what exists.

**Cost.** An installation from the archive must create them by hand.

**Tests.** `TestUnitsMaskTheCredentialsOfEachOther` checks the files. `scripts/test-units` has the check under systemd, but was not run with this change.
