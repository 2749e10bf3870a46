# Only evidence, permit and commit stay in package removal

## Problem

The one package that may delete data also held the audit, the quarantine, the object counts, the daemon's status and all candidate
planners. The first three implemented the planner interface and returned plans without candidates. A reviewer of promise P3 had to read
all of it.

## Options

| Option | Result |
|---|---|
| Move the audit and the counts, and keep them as planners | They would still import the plan types and pose as removals. |
| Give each package its own poll | An idle daemon would send four polls in place of one. |
| A small package `jobs` for the poll, the status and the stored progress | One poll. A job that removes nothing is a `jobs.Worker` and never sees a plan. |

## Choice

The last, with `scrub`, `usage` and `candidates` above it. `candidates` reaches `removal` only through `Planner`, `PendingPlan` and
`Outcome`. Stored keys, JSON fields and the metric `ringstore_fence_actions_total` are unchanged.

Two things could not be separated cleanly:

- The trash planner stays in `removal`, because its index is written in the batch that trashes a blob.
- The purge scan in `candidates` reports empty partitions, which lets the controllers finish a bucket. Its decision,
  `removal.IsPartitionPurged`, therefore stays with the safety checks.

## The style checks

The first version of the check for unkeyed booleans loaded the module with `go/packages`: 195 s of CPU with a cold build cache. `go vet`
already reports unkeyed literals of imported types, so the check now types each package alone, without its imports, in about 1 s.
