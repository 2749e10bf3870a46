package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// runAndRollBack returns the catalog that a node holds after change, which the state of d then loses.
func runAndRollBack(d *statetest.Driver, change func()) *catalog.Map {
	earlier := d.Snapshot().Encode()
	change()
	held := d.Map()
	d.State = testutil.MustSucceed(state.Decode(earlier))
	return held
}

func isForkFound(d *statetest.Driver, held *catalog.Map) bool {
	d.Execute(state.Command{Node: 1, Fork: &state.HeldCatalog{Revision: held.Revision, Hash: held.Hash()}}, 0)
	return d.CheckHistory() != nil
}

func TestRollbackOfBreakerCountsIsAFork(t *testing.T) {
	t.Parallel()
	const permitCount = 100
	for _, class := range []controlapi.RemovalClass{controlapi.RemovalExpiry, controlapi.RemovalScheduledExpiry} {
		// Either case uses a tenth of a limit.
		for objectCount, objectSize := range map[uint32]uint64{10: 0, 1: 100 << 20} {
			f := newBreakerFixture(t, 0, 0)
			held := runAndRollBack(f.Driver, func() {
				for range permitCount {
					f.requestPermit(class, objectCount, objectSize, 0)
				}
			})
			if revisionCount := held.Revision - f.Map().Revision; revisionCount != 1 || !isForkFound(f.Driver, held) {
				t.Errorf("class=%d object_size=%d: revision_count=%d, expected 1 and a fork", class, objectSize, revisionCount)
			}
		}
	}
}

func TestRollbackWithinOneRevisionRenewsNoBreakerLimit(t *testing.T) {
	t.Parallel()
	// Each case loses 1/20 of the tenant's limit, which is 10,000 objects and 100 GiB.
	for objectCount, objectSize := range map[uint32]uint64{500: 0, 1: 5 << 30} {
		f := newBreakerFixture(t, 0, 0)
		var seenTime int64
		runAndRollBack(f.Driver, func() {
			f.AdvanceTime(time.Minute)
			f.requestPermit(controlapi.RemovalExpiry, objectCount, objectSize, 0)
			seenTime = f.ClusterTime()
		})
		for _, age := range []int64{2, 1, 0} {
			f.Execute(state.Command{Node: 1, SeenClusterTime: seenTime - age}, 0)
		}
		f.requestPermit(controlapi.RemovalExpiry, 18*objectCount, objectSize, 0)
		f.requestPermit(controlapi.RemovalExpiry, 2*objectCount, objectSize, rpc.CodeConflict)
	}
}

// Such a catalog holds no acknowledged change, unless a forced restore has discarded it: controllers that have lost one
// serve no revisions.
func TestCatalogBelowTheChainOfHashesCountsAsBehind(t *testing.T) {
	t.Parallel()
	for name, advance := range map[string]func(*statetest.Driver){
		"revisions": func(d *statetest.Driver) {
			for range catalog.ChainLength + 1 {
				d.Administer(controlapi.AdminChange{PauseRemovals: true}, 0)
			}
		},
		"restore": func(d *statetest.Driver) { restoreAt(d, d.Snapshot().Encode(), time.Hour) },
	} {
		d := statetest.NewDriver(t, 5, 4)
		held := runAndRollBack(d, func() { d.CreateBucket(1, "unacknowledged") })
		advance(d)
		if isForkFound(d, held) || d.Map().CanVerify(held.Revision) {
			t.Errorf("%s: revision=%d is a fork, or its node would not keep a copy", name, held.Revision)
		}
	}
}
