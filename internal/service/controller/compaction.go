package controller

import (
	"cmp"
	"context"

	"ringstore/internal/base/sched"
)

const (
	// maxLogGrowth bounds the log between snapshots, which Raft schedules by the number of entries alone.
	maxLogGrowth = 64 << 20
	// minTrailingEntryCount is what a log that has exceeded maxLogGrowth keeps for controllers that are behind.
	minTrailingEntryCount = 8
)

// limitLogSize runs until ctx ends.
func (c *controller) limitLogSize(ctx context.Context) {
	for baseSize := int64(0); sched.SleepContext(ctx, c.options.ElectionTimeout); {
		baseSize = min(baseSize, c.store.Size())
		mustErase := c.machine.dueSnapshotCount.Load() > 0
		if c.store.Size() < baseSize+maxLogGrowth && !mustErase || !c.isAdmitted.Load() {
			continue
		}
		normal := c.raft.ReloadableConfig()
		reduced := normal
		reduced.TrailingLogs = minTrailingEntryCount
		if mustErase {
			reduced.TrailingLogs = 0
			c.machine.dueSnapshotCount.Add(-1)
		}
		if err := cmp.Or(c.raft.ReloadConfig(reduced), c.raft.Snapshot().Error(), c.raft.ReloadConfig(normal)); err != nil {
			c.logger.Warn("could not compact the Raft log", "size", c.store.Size(), "error", err)
		}
		baseSize = c.store.Size()
	}
}
