package importer

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

// singleRecordCoordinator holds one record for all keys.
type singleRecordCoordinator struct {
	register.Coordinator
	record *register.Record
}

func (c *singleRecordCoordinator) Modify(_ []catalog.Key, _ bool, _ time.Time, update func(int, *register.Record) *register.State) error {
	if state := update(0, c.record); state != nil {
		c.record = &register.Record{State: *state}
	}
	return nil
}

func TestOnlyCurrentRunReplacesProgressOfHigherRun(t *testing.T) {
	absent := &register.Record{State: register.State{IsTombstone: true}}
	store := progressStore{runtime: sched.System{}, coordinator: &singleRecordCoordinator{record: absent}}
	for _, step := range []struct {
		run, expectedRun catalog.Revision
		isCurrent        bool
	}{{900, 900, true}, {800, 900, false}, {700, 700, true}} {
		testutil.RequireNoError(t, store.writeProgress(&Progress{Run: step.run}, func() bool { return step.isCurrent }))
		if stored := testutil.MustSucceed(store.readProgress()); stored.Run != step.expectedRun {
			t.Fatalf("stored_run=%d after step=%+v", stored.Run, step)
		}
	}
}
