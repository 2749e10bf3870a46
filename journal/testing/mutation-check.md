# Mutation check

`test/mutation` removes one safety rule at a time with `go test -overlay`, and fails if the tests of the listed packages still pass.

    go test -tags mutation -v -parallel 5 -timeout 1h ./test/mutation          # two cores for each parallel mutant
    go test -tags mutation -v ./test/mutation -run 'Caught/^read-rule-1$'      # one mutant

A mutant that does not compile, a timeout, a missed coverage counter and a package that also fails unchanged do not count as caught.
Without the tag, the package only checks that each old text occurs exactly once.

The tables cover the rules of the protocol model, each function of `fence/checks.go`, each sync of the storage engine, the catalog file
and the controller, the write rule, the checks of P4, permits, and the listing's `reclaimed_through` rule.

## What it found

In the first run, 24 of 189 mutants survived, although directed tests for many rules had been written beforehand. Among them were basic rules that the
register's 300 default seeds do not reach: both halves of the joint quorum, the confirmation of the ballot, and the Install of a new coordinator.
Those rules now have scripted schedules (`internal/register/rules_*_test.go`), which no change can renumber.

23 survivors got a test. The other was redundant: the incarnation that `takeCheckpoint` puts in a commit. Without it, a restarted primary
refuses the commit because it is recovering, and after its activation because it has promised a higher ballot. The table mutates the acceptor's check instead.

With the source of commit `20db72a`, all 191 mutants are caught, in about 7 minutes on 10 cores.

## Limits

- A few register mutants are caught only by the simulation's default seeds, so a change can turn them into survivors. The log names the test for each.
- The syncs outside `storage` are checked by their calls, and that of the Raft log by its option. No test cuts the power under them.
- Three checks of `fence` (finished bucket, pending put, complete purge scan) are tested as functions, not through a removal.

## Rules of the model without a mutant

| Rule | Reason |
|---|---|
| `quarantine-restart`, `quarantine-clears-floor`, `quarantine-not-intact` | Records are never quarantined: a corrupt index takes the device offline. |
| `loss-until-checkpoint` | It defines the fault model, and so belongs to the fault injector. |
| `install-checkpoint-all-keys` | Only the keys of an Install can resolve as absent. Moves and recoveries resolve the others at or above a version, which always yields a record to copy. |
