package cpuload

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// The poller holds one processor. The standby holds the other, and keeps it ready for the time in which a compaction,
	// the garbage collector or a blocking system call holds the first.
	heldProcessorCount = 2
	// maxStallTime replaces timing.maxBusyTime if the process has moved no message since the standby's previous check.
	maxStallTime   = time.Millisecond
	suspensionTime = 2 * time.Millisecond
	// maxSkippedYieldCount bounds the delay of the timers of the standby's processor, in units of timing.standbyInterval.
	maxSkippedYieldCount = 4

	// A round that takes maxEmptyRoundTime or longer is followed by the next one at once, while the caches are warm.
	maxEmptyRoundTime = 100 * time.Microsecond
	// maxEmptyYieldTime is the longest time of a runtime.Gosched during which no other goroutine has run.
	maxEmptyYieldTime = 2 * time.Microsecond
	maxYieldCount     = 16
)

// timing is immutable.
type timing struct {
	// sleepTime follows an empty round. standbyInterval separates the checks of the standby.
	sleepTime, standbyInterval time.Duration
	// maxBusyTime is the time for which a processor may run other goroutines before the poller is suspended.
	maxBusyTime time.Duration
}

// poller has one goroutine for each of two processors. Once a processor has no other work, that goroutine sleeps without
// releasing it. The scheduler then has no idle processor to wake, and arrivals collect in the kernel until the next round:
// one poll of the network, and the work that it causes.
//
// While it is suspended both goroutines release their processors, which then poll and steal work as usual.
type poller struct {
	timing    atomic.Pointer[timing]
	start     time.Time
	isStopped atomic.Bool
	// These fields hold the time after start at which each goroutine last woke, or 0 while it sleeps.
	pollingSince, standbySince atomic.Int64
	// suspendedUntil is a time after start.
	suspendedUntil  atomic.Int64
	suspensionCount atomic.Int64
}

// startPoller requires that GOMAXPROCS is heldProcessorCount.
func startPoller(initial *timing) *poller {
	p := &poller{start: time.Now()}
	p.timing.Store(initial)
	go p.runStandby()
	go func() {
		if err := p.runPolls(); err != nil {
			p.stop()
			slog.Warn("requests are not batched", "error", err)
		}
	}()
	return p
}

// stop does not wait for the goroutines.
func (p *poller) stop() { p.isStopped.Store(true) }

// takeSuspendedTime returns the time of the suspensions since its previous call.
func (p *poller) takeSuspendedTime() time.Duration {
	return time.Duration(p.suspensionCount.Swap(0)) * suspensionTime
}

func (p *poller) runPolls() error {
	trigger, err := newPollTrigger()
	if err != nil {
		return err
	}
	defer trigger.close()
	for !p.isStopped.Load() {
		now, current := time.Since(p.start), p.timing.Load()
		if p.suspendIfBusy(now, &p.standbySince, current.maxBusyTime) {
			continue
		}
		p.pollingSince.Store(int64(now))
		if err := trigger.pollNetwork(); err != nil {
			return err
		}
		yieldUntilIdle()
		p.pollingSince.Store(0)
		if GetValue('g') > 0 {
			p.sleepUntil(now.Truncate(current.sleepTime) + current.sleepTime)
		} else if end := time.Since(p.start); end-now < maxEmptyRoundTime+time.Duration(GetValue('e'))*time.Microsecond {
			p.sleepUntil(end + current.sleepTime)
		}
	}
	return nil
}

func (p *poller) runStandby() {
	for skippedCount := 0; !p.isStopped.Load(); {
		now, current := time.Since(p.start), p.timing.Load()
		maxBusyTime := current.maxBusyTime
		if !hasTransferred.Load() {
			maxBusyTime = maxStallTime
		}
		isBlocked := GetValue('w') > 0 && blockingCallCount.Load() > 0
		if isBlocked {
			maxBusyTime = time.Millisecond
		}
		if since := p.pollingSince.Load(); since != 0 && now-time.Duration(since) > 2*time.Millisecond {
			variantCounter.WithLabelValues(currentVariant.Load().name, map[bool]string{true: "blocked", false: "other"}[blockingCallCount.Load() > 0]).Inc()
		}
		if p.suspendIfBusy(now, &p.pollingSince, maxBusyTime) {
			continue
		}
		// A yield during a round would take that round's goroutines from the global run queue, and so move the requests to
		// a thread whose caches do not hold their data.
		skippedCount++
		if p.pollingSince.Load() == 0 || skippedCount > maxSkippedYieldCount || GetValue('y') > 0 {
			p.standbySince.Store(int64(now))
			yieldUntilIdle()
			p.standbySince.Store(0)
			skippedCount = 0
		}
		hasTransferred.Store(false)
		switch {
		case isBlocked:
			p.sleepUntil(now + 500*time.Microsecond)
		case GetValue('w') > 0:
			sleepUntilBlockingCall(current.standbyInterval)
		default:
			p.sleepUntil(now + current.standbyInterval)
		}
	}
}

func (p *poller) sleepUntil(wakeAt time.Duration) {
	now := time.Since(p.start)
	if now < wakeAt && int64(now) >= p.suspendedUntil.Load() {
		sleepWithProcessor(wakeAt - now)
	}
}

// suspendIfBusy starts a suspension if otherSince is more than maxBusyTime before now. It reports whether there was
// a suspension, after its end.
func (p *poller) suspendIfBusy(now time.Duration, otherSince *atomic.Int64, maxBusyTime time.Duration) bool {
	until, since := time.Duration(p.suspendedUntil.Load()), time.Duration(otherSince.Load())
	if now >= until {
		if since == 0 || now-since <= maxBusyTime {
			return false
		}
		if p.suspendedUntil.CompareAndSwap(int64(until), int64(now+suspensionTime)) {
			p.suspensionCount.Add(1)
		}
		until = now + suspensionTime
	}
	time.Sleep(until - now)
	return true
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
