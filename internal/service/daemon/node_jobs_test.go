package daemon

import (
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/testing/sim"
)

func TestEachCollectionJobExists(t *testing.T) {
	t.Parallel()
	names := slices.Concat(slices.Collect(maps.Values(nodeJobs))...)
	for _, name := range jobs.CollectionJobs {
		if !slices.Contains(names, name) {
			t.Errorf("no role runs job=%s", name)
		}
	}
}

// One step of the expiry costs far more than the budget can lend, and the purge has small steps in the same class.
func TestJobPaysForItsWholeStepAndDelaysOthersLittle(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	saturated := budget.New(process, func(time.Duration) budget.Load { return budget.Load{ClientRate: 1000, UsedCores: 1} })
	r := &jobRunner{Daemon: &Daemon{clients: clients{environment: catalog.Environment{Runtime: process}}, budget: saturated}}
	world.RunFor(time.Second)
	const cost = 4096 * jobs.UpdateCost
	var paymentTime, maxOtherWait time.Duration
	process.Go(func() {
		for paymentTime == 0 {
			startedAt := process.Now()
			r.payForStep(&nodeJob{name: removal.JobPurge}, jobs.RecordCost)
			maxOtherWait = max(maxOtherWait, process.Now().Sub(startedAt))
			process.Sleep(time.Second)
		}
	})
	process.Run(time.Hour, func() {
		startedAt := process.Now()
		r.payForStep(&nodeJob{name: removal.JobExpiry}, cost)
		paymentTime = process.Now().Sub(startedAt)
	})
	// The floor begins at 3% of the core, and rises with the lateness.
	if share := jobs.EstimateCPUTime(cost).Seconds() / paymentTime.Seconds(); share < 0.03 || share > 0.04 || maxOtherWait > 2*time.Second {
		t.Errorf("share=%.3f max_other_wait=%v, expected 0.03 to 0.04, and at most 2s", share, maxOtherWait)
	}
}
