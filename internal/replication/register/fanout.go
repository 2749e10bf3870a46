package register

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

const (
	// callTimeout bounds one round of requests.
	callTimeout = 10 * time.Second
	// unreachableTimeout ends a round early if it depends on devices that stay unreachable.
	unreachableTimeout = 2 * time.Second
	// checkInterval is how often a wait looks at the Map and at the failure detector.
	checkInterval = 25 * time.Millisecond
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
)

type callState uint8

const (
	callIdle callState = iota
	callPending
	// callLate is pending, but no longer counted on.
	callLate
	callSucceeded
	// callFailed may be repeated, and callRefused may not.
	callFailed
	callRefused
)

type vote[Reply any] struct {
	device ring.DeviceID
	state  callState
	reply  Reply
}

type votes[Reply any] []vote[Reply]

func (v votes[Reply]) find(device ring.DeviceID) *vote[Reply] {
	for index := range v {
		if v[index].device == device {
			return &v[index]
		}
	}
	return nil
}

func (v votes[Reply]) hasSucceeded(device ring.DeviceID) bool {
	found := v.find(device)
	return found != nil && found.state == callSucceeded
}

func (v votes[Reply]) listDevices() (devices ring.List) {
	for _, entry := range v {
		devices = append(devices, entry.device)
	}
	return devices
}

// fanOut is one round of requests to the devices of a partition. It repeats transient failures.
type fanOut[Reply any] struct {
	environment catalog.Environment
	placement   ring.Placement
	deadline    time.Time
	// targets are all called at once and must all succeed. If targets is nil, a quorum is called,
	// primaries first, and further voters replace those that fail or exceed the hedge delay.
	targets ring.List
	hedge   *quorum.Hedge
	// blocksRecovery means that a recovery may wait for this round, so a recovering device counts as unreachable.
	blocksRecovery bool
	// first, if not zero, is called before any other device.
	first ring.DeviceID
	// isDone, if set, replaces the test for all targets or for a quorum. It must not block.
	isDone func(votes[Reply]) bool
	// check, if set, ends the round by returning an error. It runs under the mutex, before any
	// request is repeated.
	check func(m *catalog.Map) error
	// onError, if set, sees every failed call. It must not block.
	onError func(device ring.DeviceID, err error)
	send    func(m *catalog.Map, device ring.DeviceID, done func(Reply, error))

	signal     sched.Signal
	mutex      sync.Mutex
	votes      votes[Reply]
	lastErr    error
	isFinished bool
	// isPreempted means that a device has promised a higher ballot.
	isPreempted bool
	// recovering holds the devices that have answered rpc.CodeRecovering, if blocksRecovery is set.
	recovering ring.List
}

func (f *fanOut[Reply]) initialize() {
	devices := f.targets
	if devices == nil {
		devices = f.placement.Voters()
	}
	f.signal, f.votes = f.environment.Runtime.NewSignal(), make(votes[Reply], len(devices))
	for index, device := range devices {
		f.votes[index].device = device
	}
}

// beginLocalCall precedes run. It returns the callback of a call that the caller makes itself.
func (f *fanOut[Reply]) beginLocalCall(device ring.DeviceID) func(error) {
	f.initialize()
	f.first = 0
	f.beginCallLocked(device)
	sentAt := f.environment.Runtime.Now()
	return func(err error) {
		var reply Reply
		f.recordReply(device, sentAt, reply, err)
	}
}

func (f *fanOut[Reply]) beginCallLocked(device ring.DeviceID) {
	state := callPending
	if f.hedge != nil && f.hedge.IsSlow(device) {
		state = callLate
	}
	f.votes.find(device).state = state
}

// run returns the successful votes.
func (f *fanOut[Reply]) run() (votes[Reply], error) {
	if f.signal == nil {
		f.initialize()
	}
	runtime := f.environment.Runtime
	start := runtime.Now()
	m, now, retryDelay, retryAt := f.environment.Maps.Current(), start, minRetryDelay, time.Time{}
	for {
		hedgeAt := now.Add(checkInterval)
		if f.launchCalls(m, now) && f.hedge != nil {
			hedgeAt = now.Add(f.hedge.Delay())
		}
		wakeAt := sched.Earliest(hedgeAt, f.deadline)
		if !retryAt.IsZero() {
			wakeAt = sched.Earliest(wakeAt, retryAt)
		}
		f.signal.Wait(wakeAt)
		m, now = f.environment.Maps.Current(), runtime.Now()

		f.mutex.Lock()
		if f.isFinished {
			succeeded := slices.DeleteFunc(f.votes, func(v vote[Reply]) bool { return v.state != callSucceeded })
			f.mutex.Unlock()
			return succeeded, nil
		}
		err := f.findFailureLocked(m, now.Sub(start), now)
		f.isFinished = err != nil
		if !now.Before(hedgeAt) {
			f.replaceStateLocked(callPending, callLate)
		}
		switch hasFailed := f.countLocked(callFailed) > 0; {
		case hasFailed && retryAt.IsZero():
			retryAt, retryDelay = now.Add(sched.Jitter(runtime, retryDelay)), min(2*retryDelay, maxRetryDelay)
		case hasFailed && !now.Before(retryAt) && f.countLocked(callIdle) == 0:
			f.replaceStateLocked(callFailed, callIdle)
			fallthrough
		case !now.Before(retryAt):
			retryAt = time.Time{}
		}
		f.mutex.Unlock()
		if err != nil {
			return nil, err
		}
	}
}

func (f *fanOut[Reply]) replaceStateLocked(from, to callState) {
	for index := range f.votes {
		if f.votes[index].state == from {
			f.votes[index].state = to
		}
	}
}

func (f *fanOut[Reply]) countLocked(state callState) (count int) {
	for index := range f.votes {
		if f.votes[index].state == state {
			count++
		}
	}
	return count
}

func (f *fanOut[Reply]) isSufficientLocked(isMember func(ring.DeviceID) bool) bool {
	if f.targets == nil {
		return f.placement.HasQuorum(isMember)
	}
	return !slices.ContainsFunc(f.targets, func(device ring.DeviceID) bool { return !isMember(device) })
}

// findFailureLocked returns the error that ends an unfinished round, if any.
func (f *fanOut[Reply]) findFailureLocked(m *catalog.Map, elapsed time.Duration, now time.Time) error {
	if f.isPreempted {
		return f.lastErr
	}
	if err := checkPlacement(m, f.placement); err != nil {
		return err
	}
	if f.check != nil {
		if err := f.check(m); err != nil {
			return err
		}
	}
	maySucceed := func(device ring.DeviceID) bool {
		state := f.votes.find(device).state
		return state == callSucceeded || state != callRefused &&
			(elapsed < unreachableTimeout || f.environment.IsReachable(m, device) && !slices.Contains(f.recovering, device))
	}
	// isDone may reject a quorum, so the round also needs a further reply.
	isExhausted := !slices.ContainsFunc(f.votes, func(v vote[Reply]) bool { return v.state != callSucceeded && maySucceed(v.device) })
	isPossible := f.targets != nil && f.isDone != nil && elapsed < unreachableTimeout || f.isSufficientLocked(maySucceed)
	if isPossible && !isExhausted && now.Before(f.deadline) {
		return nil
	}
	err := rpc.Errorf(rpc.CodeUnavailable, "partition=%v: %d of %d devices answered", f.placement.Partition,
		f.countLocked(callSucceeded), len(f.votes))
	if f.lastErr != nil {
		err = fmt.Errorf("%w: %w", err, f.lastErr)
	}
	return err
}

func checkPlacement(m *catalog.Map, placement ring.Placement) error {
	if current, _ := m.FindPlacement(placement.Partition); current.Epoch != placement.Epoch {
		return rpc.Errorf(rpc.CodeStaleMap, "partition=%v moved from epoch=%d to %d", placement.Partition, placement.Epoch, current.Epoch)
	}
	return nil
}

// launchCalls sends as many requests as can complete the round, and reports whether it sent any.
func (f *fanOut[Reply]) launchCalls(m *catalog.Map, now time.Time) (hasLaunched bool) {
	for {
		f.mutex.Lock()
		device := f.selectDeviceLocked(m)
		if device != 0 {
			f.beginCallLocked(device)
		}
		f.mutex.Unlock()
		if device == 0 {
			return hasLaunched
		}
		hasLaunched = true
		f.send(m, device, func(reply Reply, err error) {
			if err != nil {
				f.environment.LearnFromError(m.DevicePeer(device), err)
			}
			if err != nil && f.onError != nil {
				f.onError(device, err)
			}
			f.recordReply(device, now, reply, err)
		})
	}
}

// selectDeviceLocked returns the next device to call, or 0.
func (f *fanOut[Reply]) selectDeviceLocked(m *catalog.Map) ring.DeviceID {
	if f.isFinished || f.isPreempted {
		return 0
	}
	if first := f.first; first != 0 {
		f.first = 0
		return first
	}
	if f.targets != nil {
		return f.selectIdleLocked(m, f.targets)
	}
	isCountedOn := func(device ring.DeviceID) bool {
		state := f.votes.find(device).state
		return state == callPending || state == callSucceeded
	}
	policy := f.placement.Partition.Policy()
	for _, list := range [...]ring.List{f.placement.Current, f.placement.Next} {
		if list == nil || list.HasQuorum(policy, isCountedOn) && f.countLocked(callPending) > 0 {
			continue
		}
		if device := f.selectIdleLocked(m, list[:policy.VoterCount()]); device != 0 {
			return device
		}
	}
	return 0
}

// selectIdleLocked prefers a reachable device.
func (f *fanOut[Reply]) selectIdleLocked(m *catalog.Map, devices ring.List) (fallback ring.DeviceID) {
	for _, device := range devices {
		if f.votes.find(device).state != callIdle {
			continue
		}
		if f.environment.IsReachable(m, device) {
			return device
		}
		if fallback == 0 {
			fallback = device
		}
	}
	return fallback
}

// recordReply wakes the round only if it has something to do.
func (f *fanOut[Reply]) recordReply(device ring.DeviceID, sentAt time.Time, reply Reply, err error) {
	latency := f.environment.Runtime.Now().Sub(sentAt)
	if f.hedge != nil && err == nil {
		f.hedge.RecordReply(device, latency)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isFinished {
		return
	}
	v := f.votes.find(device)
	switch rpc.GetCode(err) {
	case 0:
		v.state, v.reply = callSucceeded, reply
		if f.isDone != nil {
			f.isFinished = f.isDone(f.votes)
		} else {
			f.isFinished = f.isSufficientLocked(f.votes.hasSucceeded)
		}
		if f.isFinished && f.hedge != nil {
			// The duration of the round would include the hedge delay, and so raise it without bound.
			f.hedge.AddSample(latency)
		}
		if !f.isFinished && f.countLocked(callPending) > 0 {
			return
		}
	case rpc.CodeNotLeader:
		v.state, f.lastErr, f.isPreempted = callRefused, err, true
	case rpc.CodeStaleMap, rpc.CodeOverloaded, rpc.CodeRecovering, rpc.CodeUnreachable, rpc.CodeNoReply:
		v.state = callFailed
		if f.blocksRecovery && rpc.GetCode(err) == rpc.CodeRecovering && !slices.Contains(f.recovering, device) {
			f.recovering = append(f.recovering, device)
		}
	default:
		v.state = callRefused
	}
	if err != nil && !f.isPreempted {
		f.lastErr = err
	}
	f.signal.Notify()
}
