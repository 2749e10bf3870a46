# Old down marks failed every PUT without a controller majority

**Found.** A model tester paused three nodes until they were marked down, killed two controllers, and resumed the nodes.

**Cause.** Only a leader clears a mark, and coordinators refused a write without trying the marked voters.

**Fix.** A process that reaches no leader ignores the marks of nodes and relies on its transport. It ignores the mark of an offline device
too, since [a hung disk can resume](hung-disk-without-controllers.md) without a leader.

**Cost.** During such an outage each process finds the dead nodes again by a failed call.

**Tests.** `TestDownMarksDoNotRefuseWritesWithoutControllers`.
