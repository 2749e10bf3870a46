package state_test

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// The charges are those of a 14-day rule with NoncurrentDays=1 in a versioned bucket whose uploads grow by 1% a day.
func TestSteadyVersionedExpiryTripsNoBreaker(t *testing.T) {
	t.Parallel()
	uploadCounts := []uint32{300_000, 303_000, 306_100, 309_200, 312_300}
	f := newBreakerFixture(t, 16*330_000, 1<<20)
	for index, uploadCount := range uploadCounts {
		f.requestPermit(controlapi.RemovalScheduledMarker, uploadCount, 1<<20, 0)
		if index >= 2 {
			f.requestPermit(controlapi.RemovalScheduledHiddenVersion, uploadCounts[index-2], 1<<20, 0)
			f.requestPermit(controlapi.RemovalTrash, uploadCounts[index-2], 0, 0)
		}
		f.AdvanceTime(day)
	}
}

func TestExpiryStagesRaiseNoLimit(t *testing.T) {
	t.Parallel()
	const limit = 100_000
	stages := []controlapi.RemovalClass{controlapi.RemovalScheduledMarker, controlapi.RemovalScheduledHiddenVersion}
	for _, class := range append([]controlapi.RemovalClass{controlapi.RemovalScheduledExpiry, controlapi.RemovalOrphan}, stages...) {
		for _, admitted := range [][]controlapi.RemovalClass{stages, stages[:1], stages[1:]} {
			if len(admitted) == 1 && class != admitted[0] && slices.Contains(stages, class) {
				continue
			}
			f := newBreakerFixture(t, 10*limit, 0)
			for _, stage := range admitted {
				f.requestPermit(stage, limit, 0, 0)
			}
			f.requestPermit(class, 1, 0, rpc.CodeConflict)
		}
	}
}

func TestExpiryStagesOfThePreviousDayRaiseNoLimit(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 1_000_000, 0)
	f.requestPermit(controlapi.RemovalScheduledMarker, 50_000, 0, 0)
	f.requestPermit(controlapi.RemovalScheduledHiddenVersion, 50_000, 0, 0)
	f.AdvanceTime(day)
	f.requestPermit(controlapi.RemovalScheduledExpiry, 100_000, 0, 0)
	f.requestPermit(controlapi.RemovalScheduledExpiry, 1, 0, rpc.CodeConflict)
}
