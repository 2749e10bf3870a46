package cpuload

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"
)

var (
	tickInterval = 500 * time.Microsecond
	// A standby does not poll. It keeps a processor ready for the time in which a compaction, the garbage collector
	// or a blocking system call holds that of a poller.
	standbyCount    = 1
	standbyInterval = time.Millisecond
	// maxBusyTime is the time for which a processor may run other goroutines before the group is suspended.
	maxBusyTime    = time.Millisecond
)

const (
	suspensionTime = 2 * time.Millisecond

	// maxEmptyYieldTime is the longest time of a runtime.Gosched during which no other goroutine has run.
	maxEmptyYieldTime = 2 * time.Microsecond
	maxYieldCount     = 16
)

// pollerGroup has one goroutine for each processor. Once a processor has no other work, that goroutine sleeps without
// releasing it. The scheduler then has no idle processor to wake, and arrivals collect in the kernel until the next tick.
//
// While the group is suspended its goroutines release their processors, which then poll and steal work as usual.
type pollerGroup struct {
	pollerCount int
	start       time.Time
	isStopped   atomic.Bool
	// busySince holds, for each goroutine, the time after start at which it last woke, or 0 while it sleeps.
	busySince []atomic.Int64
	// suspendedUntil is a time after start.
	suspendedUntil  atomic.Int64
	suspensionCount atomic.Int64
}

// startPollers requires that GOMAXPROCS is pollerCount plus standbyCount. It starts nothing if pollerCount is 0.
func startPollers(pollerCount int) *pollerGroup {
	g := &pollerGroup{pollerCount: pollerCount, start: time.Now()}
	if pollerCount > 0 {
		g.busySince = make([]atomic.Int64, pollerCount+standbyCount)
	}
	for index := range g.busySince {
		go func() {
			if err := g.holdProcessor(index); err != nil {
				g.stop()
				slog.Warn("requests are not batched", "error", err)
			}
		}()
	}
	return g
}

// stop does not wait for the goroutines.
func (g *pollerGroup) stop() { g.isStopped.Store(true) }

// takeSuspendedTime returns the time of the suspensions since its previous call.
func (g *pollerGroup) takeSuspendedTime() time.Duration {
	return time.Duration(g.suspensionCount.Swap(0)) * suspensionTime
}

func (g *pollerGroup) holdProcessor(index int) error {
	trigger, err := newPollTrigger()
	if err != nil {
		return err
	}
	defer trigger.close()
	// The phases spread the pollers of one process over the tick.
	phase := tickInterval * time.Duration(index) / time.Duration(g.pollerCount)
	lastProgress, skipCount := int64(0), 0
	for !g.isStopped.Load() {
		now := time.Since(g.start)
		limit := maxBusyTime
		if Knobs['m'].Load() != 0 && index >= g.pollerCount && progress.Load() == lastProgress {
			limit = time.Millisecond
		}
		if remaining := g.suspendIfBusy(now, limit); remaining > 0 {
			time.Sleep(remaining)
			continue
		}
		g.busySince[index].Store(int64(now))
		wakeAt := now + standbyInterval
		since := time.Duration(g.busySince[0].Load())
		help := time.Duration(Knobs['h'].Load()) * time.Microsecond
		polls := index < g.pollerCount || help != 0 && since != 0 && now-since > help
		if polls {
			wakeAt = (now + phase).Truncate(tickInterval) + tickInterval - phase
			if err := trigger.pollNetwork(); err != nil {
				return err
			}
		}
		skipCount++
		if polls || since == 0 || skipCount > int(Knobs['y'].Load()) {
			skipCount = 0
			yieldUntilIdle()
		}
		if polls {
			wakeFlushers()
		}
		lastProgress = progress.Load()
		g.busySince[index].Store(0)
		now = time.Since(g.start)
		if now < wakeAt && int64(now) >= g.suspendedUntil.Load() {
			sleepWithProcessor(max(wakeAt-now-slackTime, 1))
		}
	}
	return nil
}

// suspendIfBusy returns the remaining time of the suspension, which is not positive if there is none.
func (g *pollerGroup) suspendIfBusy(now, maxBusyTime time.Duration) time.Duration {
	until := g.suspendedUntil.Load()
	if int64(now) < until {
		return time.Duration(until) - now
	}
	for index := range g.busySince {
		if since := time.Duration(g.busySince[index].Load()); since != 0 && now-since > maxBusyTime {
			if g.suspendedUntil.CompareAndSwap(until, int64(now+suspensionTime)) {
				g.suspensionCount.Add(1)
				suspensions.Inc()
			}
			return suspensionTime
		}
	}
	return 0
}

// yieldUntilIdle needs two empty yields in a row, because every 61st scheduling decision skips the local run queue.
func yieldUntilIdle() {
	for yieldCount, emptyCount := 0, 0; yieldCount < maxYieldCount && emptyCount < 2; yieldCount++ {
		yieldedAt := time.Now()
		runtime.Gosched()
		emptyCount++
		if time.Since(yieldedAt) > maxEmptyYieldTime {
			emptyCount = 0
		}
	}
}
