# Version tables, load signals and the budget at full size

**Question.** After the [previous run](main-job-at-full-size.md), one voter reads each record, callers avoid slow nodes, and background work has one budget. Where does the time go now?
Do the load signals name and relieve the slow ones of 240 unequal hosts, when each caller hears from a peer only ten times a second? 14 hosts have neither 239 peers nor a slowest tenth.
