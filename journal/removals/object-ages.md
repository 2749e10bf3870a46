# Locks and ages do not count skipped time

## Problem

With the controllers' clocks 40 days behind, a PUT was stamped in the past. After the correction its 30-day lock had ended,
and a 30-day rule expired it.

## Options

| Option | Defect or cost |
|---|---|
| Stamp no earlier than cluster time | Covers only clocks that fell behind a moment ago. Cluster time stands still while they are behind, so a later step still consumes the lock. |
| Trust the gateway's clock if it is later | One gateway ten years ahead would lock objects for ten years, irreversibly. It fails if all clocks are wrong. |
| A second, elapsed-time clock, and an offset in each descriptor | Correct, but it needs a new field in every version and does not cover existing ones. |
| The first option, and the catalog's list of skipped intervals | Chosen. No format change, and the trash uses the same list. |

The controllers cannot tell an outage from a clock that jumped while they were down. So an outage extends locks and ages too.
A retention counts the gaps since its version was written, even if it was set later. Counting from the last change would let
an extension shorten it.

Not covered: a coordinator that is cut off from the controllers while their clocks are behind and then corrected stamps
versions early by the time for which it stays cut off after the correction.
