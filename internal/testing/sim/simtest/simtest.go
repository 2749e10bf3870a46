// Package simtest runs a seeded simulation for many seeds. It defines the flags -first-seed,
// -seed-count, -max-failures and -trace-events.
package simtest

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"ringstore/internal/base/sched"
)

var (
	firstSeed       = flag.Uint64("first-seed", 1, "first seed of TestSimulation")
	seedCount       = flag.Int("seed-count", 0, "number of seeds of TestSimulation (0 selects the default of the test)")
	maxFailureCount = flag.Int64("max-failures", 5, "number of failed seeds after which TestSimulation stops")
	isTracing       = flag.Bool("trace-events", false, "print the events and log entries of a simulation")
)

// seedSemaphore bounds the running seeds of all parallel tests, and so their memory.
var seedSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0))

// Simulation runs one seed, and returns its coverage counters and the violation that it found.
type Simulation func(seed uint64) (counts map[string]int, err error)

// GetTraceWriter returns nil unless -trace-events is set.
func GetTraceWriter() io.Writer {
	if *isTracing {
		return os.Stdout
	}
	return nil
}

// RedirectLog sends the default logger to the trace, or discards its entries.
func RedirectLog() {
	handler := slog.DiscardHandler
	if *isTracing {
		handler = slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})
	}
	slog.SetDefault(slog.New(handler))
}

func (simulate Simulation) runSeed(seed uint64) (counts map[string]int, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	return simulate(seed)
}

// getSlowdown returns the factor by which the race detector, if it is enabled, slows a seed.
func getSlowdown() int {
	if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 16
	}
	return 1
}

// RunSeeds runs the seeds that the flags select on all processors. With defaultCount seeds or more,
// it also fails if the total of one of requiredCounters is 0.
func RunSeeds(t *testing.T, defaultCount int, simulate Simulation, requiredCounters ...string) {
	RedirectLog()
	count := *seedCount
	if count == 0 {
		count = defaultCount / getSlowdown()
	}
	var mutex sync.Mutex
	var failureCount atomic.Int64
	totals := map[string]int{}
	sched.ForEach(sched.System{}, count, runtime.GOMAXPROCS(0), func(index int) {
		seedSemaphore <- struct{}{}
		defer func() { <-seedSemaphore }()
		if failureCount.Load() >= *maxFailureCount {
			return
		}
		seed := *firstSeed + uint64(index)
		counts, err := simulate.runSeed(seed)
		if err != nil {
			failureCount.Add(1)
			t.Errorf("seed=%d: %v", seed, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		totals["seed"]++
		for name, count := range counts {
			totals[name] += count
		}
	})
	t.Logf("failure_count=%d totals=%v", failureCount.Load(), totals)
	for _, name := range requiredCounters {
		if totals[name] == 0 && totals["seed"] >= defaultCount {
			t.Errorf("no seed covered counter=%q", name)
		}
	}
}

// CheckReplay runs count seeds twice, and fails unless their counters are equal.
func CheckReplay(t *testing.T, count uint64, simulate Simulation) {
	RedirectLog()
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		// RunSeeds reports the violations.
		first, _ := simulate(seed)
		if second, _ := simulate(seed); !maps.Equal(first, second) {
			t.Errorf("seed=%d: counts are %v, then %v", seed, first, second)
		}
	}
}
