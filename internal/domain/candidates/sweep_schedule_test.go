package candidates

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
)

func TestRestartCausesABoundedSweep(t *testing.T) {
	const partitionCount, partitionItemCount = 100, maxRestartItemCount / 4
	m, now, stored := catalogtest.NewMap(catalogtest.Options{}), time.UnixMilli(1e12), jobs.Progress{}
	var schedule sweepSchedule
	expectPass := func(description string, delay time.Duration, isUnderPressure bool, expectedCount int) {
		t.Helper()
		now = now.Add(delay)
		visitedCount := 0
		if schedule.isPassDue(m, now, time.Minute, func() bool { return isUnderPressure }) {
			schedule.startPass(m, now)
			for remaining := make([]ring.PartitionID, partitionCount); len(remaining) > 0; visitedCount++ {
				remaining, stored = schedule.recordStep(now, partitionItemCount, remaining[1:], isUnderPressure)
			}
		}
		if visitedCount != expectedCount {
			t.Fatalf("%s: visited_partitions=%d, expected %d", description, visitedCount, expectedCount)
		}
	}
	interval := getSweepInterval(m, 0)
	schedule = newSweepSchedule(stored, now, false)
	expectPass("during the restart delay", time.Second, false, 0)
	expectPass("after a restart", time.Minute, false, 4)
	expectPass("after the bounded pass", interval/2, false, 0)
	schedule = newSweepSchedule(stored, now, false)
	expectPass("after a second restart", time.Minute, false, 4)
	expectPass("one interval after the first start", interval/2, false, partitionCount)
	expectPass("under pressure after a complete pass", time.Minute, true, 0)
	schedule = newSweepSchedule(stored, now, false)
	expectPass("after a third restart", time.Minute, false, 4)
	expectPass("under pressure after a bounded pass", time.Minute, true, partitionCount)
	schedule = newSweepSchedule(stored, now, false)
	expectPass("after a restart under pressure", time.Minute, true, partitionCount)
	schedule = newSweepSchedule(stored, now.Add(interval), false)
	expectPass("after a restart with an overdue pass", interval+time.Minute, false, partitionCount)
}

func TestMissedRetirementsKeepTheirNamesWithinTheLimit(t *testing.T) {
	const keptCount = 3 * maxForwardSize / 1000
	var missed missedRetirements
	names := []blob.Name{{Owner: catalog.MakeObjectKey(1, strings.Repeat("x", 1000))}}
	for index := range maxQueueSize / 1000 {
		missed.addTarget(removal.Target{Device: 1, Partition: ring.PartitionID(index % 2), Blobs: names})
		if index < keptCount {
			missed.addTarget(removal.Target{Device: 2, Partition: ring.PartitionID(index % 2), Blobs: names})
		}
	}
	if targets := missed.takeTargets(1); len(targets) != 2 || len(targets[0].Blobs)+len(targets[1].Blobs) != 0 {
		t.Errorf("the device above the limit has target_count=%d, expected 2 without names", len(targets))
	}
	nameCount, callCount := 0, 0
	for ; len(missed.listDevices()) > 0; callCount++ {
		for _, target := range missed.takeTargets(2) {
			nameCount += len(target.Blobs)
			if len(target.Blobs) == 0 || len(target.Blobs) > blob.MaxQueryLength {
				t.Errorf("a target has name_count=%d", len(target.Blobs))
			}
		}
	}
	if nameCount != keptCount || callCount < 2 || missed.size != 0 {
		t.Errorf("name_count=%d call_count=%d size=%d, expected %d, several and 0", nameCount, callCount, missed.size, keptCount)
	}
}
