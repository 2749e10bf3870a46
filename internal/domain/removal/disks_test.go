package removal

import (
	"errors"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// constantPlanner is always due, with one candidate.
type constantPlanner struct{}

func (constantPlanner) IsDue(*catalog.Map) bool { return true }

func (constantPlanner) FillPlan(_ *catalog.Map, plan *PendingPlan) error {
	plan.Targets = []Target{{Device: 1}}
	return nil
}

func TestWorkOfEarlierIncarnationEndsWithIt(t *testing.T) {
	t.Parallel()
	f := newLogFixture(t)
	earlier, later := &jobs.Disk{Disk: f.Node(1).Disk}, f.Node(1).Disk
	later.Incarnation++
	f.server.AddPlanner(JobRecords, earlier, constantPlanner{})
	var before, after *Plan
	var commitErr error
	f.runTask(func() {
		daemon, request := rpc.Peer{Role: rpc.RoleDaemon, ID: 1}, &planRequest{Job: JobRecords}
		before = testutil.MustSucceed(f.server.handlePlan(daemon, request))
		f.server.RemoveDisk(earlier.ID)
		if commitErr = f.server.AddDisk(later); commitErr == nil {
			commitErr = f.server.CommitWithLog(earlier, new(storage.Batch), nil)
		}
		after = testutil.MustSucceed(f.server.handlePlan(daemon, request))
	})
	if len(before.Targets) != 1 || !after.IsIdle || !errors.Is(commitErr, storage.ErrOffline) {
		t.Errorf("plans=%+v, %+v commit_error=%v, expected the plan to end and the commit to fail", before, after, commitErr)
	}
}
