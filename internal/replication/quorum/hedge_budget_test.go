package quorum

import (
	"math"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

const seriesLength = 2000

// runSeries runs seriesLength rounds of 3 votes with hedge. It returns their latencies in order, and the further requests.
func runSeries(
	t *testing.T, hedge *Hedge, configure func(*testRound), drawDelay func(world *sim.World, position int) time.Duration,
) (latencies []time.Duration, hedgeCount int) {
	world, m := sim.NewWorld(1), catalogtest.NewMap(catalogtest.Options{NodeCount: 5})
	defer world.Close()
	placement := catalogtest.GetPlacement(m, ring.MakePartitionID(ring.Hot, 0))
	voters := &scriptedVoters{Process: world.NewProcess(), placement: placement, script: map[int][]answer{}}
	environment := catalog.Environment{Runtime: voters, Transport: voters, Maps: sim.NewPublisher(world, m).NewSource(voters.Process)}
	voters.Run(time.Hour, func() {
		for range seriesLength {
			for position := range placement.Current {
				voters.script[position] = []answer{{delay: drawDelay(world, position)}}
			}
			startedAt := voters.Now()
			r := NewRound(environment, testMethod, placement, startedAt.Add(10*time.Second))
			r.Hedge = hedge
			configure(r)
			if _, err := r.Run(func(*catalog.Map, ring.DeviceID) *rpc.Empty { return &rpc.Empty{} }); err == nil {
				latencies = append(latencies, voters.Now().Sub(startedAt))
			}
		}
	})
	if len(latencies) != seriesLength {
		t.Fatalf("success_count=%d, expected %d", len(latencies), seriesLength)
	}
	return latencies, len(voters.calledPositions) - 3*seriesLength
}

func configureColdSource(r *testRound) {
	r.HedgesEarly, r.BlobSource, r.ReplacementCount = true, r.placement.Current[0], ring.DataFragmentCount
}

func TestBudgetBoundsReplacementsOfBlobSource(t *testing.T) {
	latencies, _ := runSeries(t, &Hedge{}, configureColdSource, func(world *sim.World, position int) time.Duration {
		if position <= 1 && world.Random.IntN(5) == 0 {
			// The hedge of position 1 and its late reply form a quorum without the source.
			return []time.Duration{500 * time.Millisecond, 11 * time.Millisecond}[position]
		}
		return 2 * time.Millisecond
	})
	waitedCount := len(slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency < 500*time.Millisecond }))
	const maxReplacedCount = (maxDebt + seriesLength*hedgeCredit) / (ring.DataFragmentCount * fanoutCost)
	if replacedCount := seriesLength/5 - waitedCount; replacedCount > 2*maxReplacedCount {
		t.Errorf("replaced_count=%d, expected about %d", replacedCount, maxReplacedCount)
	}
}

func TestBurstOfHedgesFollowsRequestRate(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int{
		time.Millisecond: maxDebt / fanoutCost, 10 * time.Millisecond: 25, time.Minute: minBurstCount,
	} {
		var budget hedgeBudget
		for index := range seriesLength {
			budget.addCredit(time.Unix(1, 0).Add(time.Duration(index) * interval))
		}
		count := 0
		for budget.tryCharge(fanoutCost, budget.scaleLimit(maxDebt, fanoutCost)) {
			count++
		}
		if count != expectedCount {
			t.Errorf("interval=%v: hedge_count=%d, expected %d", interval, count, expectedCount)
		}
	}
}

func TestRoundWaitsForPendingBlobSource(t *testing.T) {
	latencies, _ := runSeries(t, nil, func(r *testRound) {
		configureColdSource(r)
		r.Hedge = &Hedge{}
		r.Hedge.scores.storeCount(r.placement.Current[1], maxScore)
	}, func(_ *sim.World, position int) time.Duration {
		return time.Duration(8-2*min(position, 3)) * time.Millisecond
	})
	if latency := slices.Min(latencies); latency < 8*time.Millisecond {
		t.Errorf("latency=%v, expected the 8ms of the source", latency)
	}
}

func TestSilentDeviceIsReplacedWithoutBudget(t *testing.T) {
	var hedge Hedge
	hedge.budget.debt.Store(math.MaxInt32)
	latencies, _ := runSeries(t, &hedge, configureColdSource, func(_ *sim.World, position int) time.Duration {
		return []time.Duration{2 * time.Hour, time.Millisecond}[min(position, 1)]
	})
	first, later := slices.Max(latencies), slices.Max(latencies[maxSilenceCount:])
	if first > minOverdueTime+2*checkInterval || later >= minHedgeDelay {
		t.Errorf("max_latency=%v, and %v after %d rounds; expected %v and no delay", first, later, maxSilenceCount, minOverdueTime)
	}
}

// The delays have a median of 4.4 ms and a p99 of 32 ms.
func TestEarlyHedgesShortenTailWithinBudget(t *testing.T) {
	measure := func(hedgesEarly bool) (p99 time.Duration, hedgeCount int) {
		latencies, hedgeCount := runSeries(t, &Hedge{}, func(r *testRound) { r.HedgesEarly = hedgesEarly },
			func(world *sim.World, _ int) time.Duration {
				return time.Duration(4.4e6 * math.Exp(0.853*world.Random.NormFloat64()))
			})
		slices.Sort(latencies)
		t.Logf("hedges_early=%t p99=%v hedge_count=%d", hedgesEarly, latencies[seriesLength*99/100], hedgeCount)
		return latencies[seriesLength*99/100], hedgeCount
	}
	lateP99, _ := measure(false)
	if p99, hedgeCount := measure(true); p99 > lateP99*3/4 || hedgeCount > 3*seriesLength/9 {
		t.Errorf("p99=%v hedge_count=%d, expected 3/4 of %v with a tenth more requests", p99, hedgeCount, lateP99)
	}
}
