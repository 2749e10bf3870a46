package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
)

func TestScansWaitOnlyForRecoveriesThatMakeProgress(t *testing.T) {
	t.Parallel()
	var progress recoveryProgress
	now := time.Unix(1, 0)
	for index, step := range []struct {
		delay         time.Duration
		recovering    []ring.PartitionID
		expectedCount int
	}{
		{0, nil, 3},
		{time.Hour, []ring.PartitionID{1, 2, 7}, 1},
		{recoveryStallTimeout - 1, []ring.PartitionID{1, 2, 7}, 1},
		{time.Second, []ring.PartitionID{2, 7}, 2},
		{recoveryStallTimeout, []ring.PartitionID{2, 7}, 3},
	} {
		now = now.Add(step.delay)
		due := progress.omitRecovering([]ring.Placement{{Partition: 3}, {Partition: 2}, {Partition: 1}}, step.recovering, now)
		if len(due) != step.expectedCount || due[0].Partition != 3 {
			t.Errorf("step=%d: due=%v, expected partition 3 and count=%d", index, due, step.expectedCount)
		}
	}
}
