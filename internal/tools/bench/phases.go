package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	retryInterval = 100 * time.Millisecond
	// backlogTimeout is the time after the end of an open loop in which overdue operations still start.
	backlogTimeout = time.Second
	// unlimitedDuration replaces an Options.Duration of 0.
	unlimitedDuration = 10 * 365 * 24 * time.Hour
)

// Preload writes every key that has no acknowledged write or delete.
func (g *Generator) Preload(ctx context.Context) (*Report, error) {
	sets := []*keySet{&g.spaces[hotPolicy].objects, &g.spaces[coldPolicy].objects}
	return g.visitKeys(ctx, "preload", sets, func(ctx context.Context, w *worker, target key) error {
		if latest, _ := target.history().getLatest(); latest.Sequence > 0 {
			return nil
		}
		return g.retryRequest(ctx, func() error { return w.measureOperation(operationPut, target, time.Now()) })
	})
}

// Verify reads every key that was ever written or deleted. The error wraps ErrWrongAnswer if an
// answer was wrong, and is also set if a key was unreadable for Options.RetryTimeout.
func (g *Generator) Verify(ctx context.Context) (*Report, error) {
	return g.visitKeys(ctx, "verify", g.listKeySets(), func(ctx context.Context, w *worker, target key) error {
		if !target.wasWritten() {
			return nil
		}
		kind := operationGet
		if target.set == &g.spaces[target.set.policy].tags {
			kind = operationGetTagging
		}
		err := g.retryRequest(ctx, func() error { return w.measureOperation(kind, target, time.Now()) })
		if errors.Is(err, ErrWrongAnswer) {
			return nil // The report counts it, and the remaining keys are still read.
		}
		return err
	})
}

// Run executes the workload until a limit of the options is reached or ctx ends, and waits for the
// operations in progress. The Report is never nil. The error is nil or wraps ErrWrongAnswer; failed
// requests are only counted.
func (g *Generator) Run(ctx context.Context) (*Report, error) {
	s := schedule{
		start: time.Now(), duration: g.options.Warmup + cmp.Or(g.options.Duration, unlimitedDuration),
		rate: g.options.Rate, maxCount: cmp.Or(g.options.OperationCount, math.MaxInt64),
	}
	probeContext, stopProbe := context.WithCancel(ctx)
	var probe sync.WaitGroup
	var noOpLatency Latency
	probe.Go(func() {
		if sleepFor(probeContext, g.options.Warmup) {
			noOpLatency = g.measureNoOps(probeContext)
		}
	})
	report, err := g.runWorkers(ctx, g.options.Workload, s.start.Add(g.options.Warmup), func(ctx context.Context, w *worker) error {
		for {
			start, ok := s.waitForOperation(ctx)
			if !ok {
				return nil
			}
			kind, target := w.drawOperation()
			_ = w.measureOperation(kind, target, start) // The report counts the error.
		}
	})
	stopProbe()
	probe.Wait()
	noOpLatency.computePercentiles()
	report.OfferedRate, report.UnsentCount, report.NoOpProbe = s.rate, s.countUnsent(ctx), noOpLatency
	return report, err
}

// schedule assigns start times to operations. In an open loop operation n is due at n/rate, however
// slow the earlier ones are.
type schedule struct {
	start                      time.Time
	duration                   time.Duration
	rate                       float64
	maxCount                   int64
	claimedCount, startedCount atomic.Int64
	// cancellationOffset is the time.Duration from start until a worker first saw its context end.
	cancellationOffset atomic.Int64
}

// waitForOperation returns the time from which the latency of the next operation counts, or false at the end.
func (s *schedule) waitForOperation(ctx context.Context) (start time.Time, ok bool) {
	index, elapsed := s.claimedCount.Add(1)-1, time.Since(s.start)
	offset := elapsed
	if s.rate > 0 {
		offset = time.Duration(min(float64(index)*float64(time.Second)/s.rate, float64(2*unlimitedDuration)))
	}
	if index >= s.maxCount || offset >= s.duration || elapsed >= s.duration+backlogTimeout {
		return start, false
	}
	if !sleepFor(ctx, offset-elapsed) {
		s.cancellationOffset.CompareAndSwap(0, int64(time.Since(s.start)))
		return start, false
	}
	s.startedCount.Add(1)
	return s.start.Add(offset), true
}

// countUnsent returns the number of operations of an open loop that were due and never started.
func (s *schedule) countUnsent(ctx context.Context) int64 {
	duration := s.duration
	if ctx.Err() != nil {
		duration = min(duration, time.Duration(s.cancellationOffset.Load())-backlogTimeout)
	}
	return max(0, min(s.maxCount, int64(duration.Seconds()*s.rate))-s.startedCount.Load())
}

// runWorkers calls runWorker once per connection, concurrently. The first error cancels the other calls.
func (g *Generator) runWorkers(
	ctx context.Context, name string, measuredFrom time.Time, runWorker func(context.Context, *worker) error,
) (*Report, error) {
	g.phaseCount++
	results := newRecorder(name, measuredFrom)
	// The monitors outlive ctx, because they abort the last requests to a paused endpoint.
	monitorContext, stopMonitors := context.WithCancel(context.WithoutCancel(ctx))
	var monitors sync.WaitGroup
	for _, e := range g.endpoints {
		monitors.Go(func() { e.monitorLiveness(monitorContext) })
	}
	var serverCPU, generatorCPU float64
	monitors.Go(func() {
		if sleepFor(monitorContext, time.Until(measuredFrom)) {
			serverCPU, generatorCPU = measureCPU(monitorContext, g.options.ServerPIDs)
		}
	})
	workers, ctx := errgroup.WithContext(ctx)
	for index := range g.options.ConnectionCount {
		workers.Go(func() error {
			w := g.newWorker(index, results)
			defer w.closeConnection()
			defer w.flushSamples()
			return runWorker(ctx, w)
		})
	}
	err := workers.Wait()
	report := results.finishReport()
	stopMonitors()
	monitors.Wait()
	report.ConnectionCount, report.ServerCPU.Seconds, report.GeneratorCPU.Seconds = g.options.ConnectionCount, serverCPU, generatorCPU
	report.computeSummaries()
	return report, cmp.Or(report.checkAnswers(), err)
}

// runTasks distributes the indexes below taskCount over the workers.
func (g *Generator) runTasks(
	ctx context.Context, name string, taskCount int, runTask func(context.Context, *worker, int) error,
) (*Report, error) {
	var claimedCount atomic.Int64
	return g.runWorkers(ctx, name, time.Now(), func(ctx context.Context, w *worker) error {
		for ctx.Err() == nil {
			index := int(claimedCount.Add(1) - 1)
			if index >= taskCount {
				return nil
			}
			if err := runTask(ctx, w, index); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// visitKeys omits the seeded keys that the generator has not written.
func (g *Generator) visitKeys(
	ctx context.Context, name string, sets []*keySet, visitKey func(context.Context, *worker, key) error,
) (*Report, error) {
	keyCount, counts, seededIndexes := 0, make([]int, len(sets)), make([][]int, len(sets))
	for index, set := range sets {
		counts[index] = set.keyCount
		if set.seeded != nil {
			seededIndexes[index] = set.seeded.listIndexes()
			counts[index] = len(seededIndexes[index])
		}
		keyCount += counts[index]
	}
	return g.runTasks(ctx, name, keyCount, func(ctx context.Context, w *worker, index int) error {
		setIndex := 0
		for ; index >= counts[setIndex]; setIndex++ {
			index -= counts[setIndex]
		}
		if sets[setIndex].seeded != nil {
			index = seededIndexes[setIndex][index]
		}
		return visitKey(ctx, w, key{sets[setIndex], index})
	})
}

func (g *Generator) listKeySets() (sets []*keySet) {
	for _, space := range g.spaces {
		sets = append(sets, &space.objects, &space.fixed, &space.tags)
	}
	return sets
}

// retryRequest repeats sendRequest until it succeeds, fails permanently or exceeds Options.RetryTimeout.
func (g *Generator) retryRequest(ctx context.Context, sendRequest func() error) error {
	deadline := time.Now().Add(g.options.RetryTimeout)
	for {
		err := sendRequest()
		isPermanent := errors.Is(err, ErrWrongAnswer) ||
			hasErrorKind(err, "403 AccessDenied", "403 InvalidAccessKeyId", "403 SignatureDoesNotMatch")
		if err == nil || isPermanent || time.Now().After(deadline) || !sleepFor(ctx, retryInterval) {
			return err
		}
	}
}
