package quorum

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// UnreachableTimeout ends a Round early if it depends on devices that stay unreachable.
	UnreachableTimeout = 2 * time.Second
	// checkInterval is how often a wait looks at the Map and at the failure detector.
	checkInterval = 25 * time.Millisecond
	// roundRetry selects the failures after which a Round calls the same device again.
	roundRetry = rpc.RetryNoReply | rpc.RetryUnreachable | rpc.RetryCatchUp | rpc.RetryOverload
)

// RetryBackoff paces the repeated requests to the devices of a partition.
var RetryBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Max: 200 * time.Millisecond}

// Round drives a Fanout of idempotent requests until enough devices of a partition have voted. By default it calls
// a quorum, primaries first, and further voters replace those that are slow, fail or are late. It repeats transient failures.
type Round[Request, Reply rpc.Message] struct {
	Fanout[Request, Reply]
	// Targets, unless nil, replaces the quorum: all of them are called at once, and all must vote.
	Targets ring.List
	// First, if not zero, is called before any other device.
	First ring.DeviceID
	// IsRead means that the requests store nothing, so that other voters also replace those that are only catalog.RankDelayed.
	IsRead bool
	// BlocksRecovery means that a recovery may wait for this Round, so a recovering device counts as unreachable.
	BlocksRecovery bool
	// AwaitsSuspected makes the Round wait for a pending request to a suspected device, until that is marked down.
	AwaitsSuspected bool
	// IsSufficient, if set, is a further condition on the votes of a quorum or of all Targets.
	IsSufficient func(Votes[Reply]) bool
	// Check, if set, ends the Round by returning an error. It runs before any request is repeated or hedged.
	Check func(m *catalog.Map) error

	placement ring.Placement
	// devices holds the device of each index of the Fanout.
	devices ring.List
	// firstDevice is that of the first request, if the caller has chosen it.
	firstDevice ring.DeviceID
	votes       Votes[Reply]
	inlineVotes [inlineRequestCount]Vote[Reply]
	lastErr     error
	// recovering holds the devices that have answered rpc.CodeRecovering, if BlocksRecovery is set.
	recovering ring.List
	// retryAt is zero unless a repetition of the failed requests is scheduled.
	retryAt    time.Time
	retryCount int
}

// NewRound returns a Round whose exported fields may be set before its first request.
func NewRound[Request, Reply rpc.Message](
	environment catalog.Environment, method *rpc.Method[Request, Reply], placement ring.Placement, deadline time.Time,
) *Round[Request, Reply] {
	return &Round[Request, Reply]{
		Fanout: Fanout[Request, Reply]{Environment: environment, Method: method, Deadline: deadline}, placement: placement,
	}
}

// Clear lets r and the memory of its requests serve another round, and invalidates its votes. It fails, and changes
// nothing, unless every request has a reply.
func (r *Round[Request, Reply]) Clear() bool {
	if !r.clearRequests() {
		return false
	}
	clear(r.votes)
	r.placement, r.devices, r.votes, r.recovering = ring.Placement{}, nil, r.votes[:0], nil
	r.lastErr, r.retryAt, r.retryCount, r.firstDevice = nil, time.Time{}, 0, 0
	return true
}

// Restart follows Clear, in place of NewRound. The other exported fields keep their values.
func (r *Round[Request, Reply]) Restart(placement ring.Placement, deadline time.Time) {
	r.placement, r.Deadline = placement, deadline
}

func (r *Round[Request, Reply]) initializeOnce() {
	if r.devices != nil {
		return
	}
	if r.votes == nil {
		r.votes = r.inlineVotes[:0]
	}
	r.devices, r.partition = r.Targets, r.placement.Partition
	if r.Targets == nil {
		r.devices = r.placement.Voters()
	}
	r.Reserve(len(r.devices))
}

// BeginLocalRequest precedes Run, and replaces First. It returns the callback of a request that the caller passes to
// device itself. The Vote of that device has the zero Reply.
func (r *Round[Request, Reply]) BeginLocalRequest(device ring.DeviceID) func(error) {
	r.initializeOnce()
	r.First, r.firstDevice = 0, device
	index := slices.Index(r.devices, device)
	startedAt := r.Environment.Runtime.Now()
	r.beginRequest(index, device, startedAt)
	return func(err error) {
		if err == nil && r.Environment.Load != nil && r.Method.DiskAccess != loadsignal.DiskNone {
			r.Environment.Load.RecordDiskAccess(uint32(device), r.Method.DiskAccess, r.Environment.Runtime.Now().Sub(startedAt))
		}
		r.finishRequest(index, nil, err)
	}
}

// Votes returns the votes so far, for Check.
func (r *Round[Request, Reply]) Votes() Votes[Reply] { return r.votes }

// HasFailed reports, for Check, whether the latest request to device has failed.
func (r *Round[Request, Reply]) HasFailed(device ring.DeviceID) bool {
	return r.getDeviceState(device) == Failed
}

// Run returns the votes in the order of the voters or of Targets. It fails with rpc.CodeNotLeader if a device has
// promised a higher ballot, with rpc.CodeStaleMap if the placement changes, with the error of Check, or else with
// rpc.CodeUnavailable.
func (r *Round[Request, Reply]) Run(makeRequest func(m *catalog.Map, device ring.DeviceID) Request) (Votes[Reply], error) {
	r.initializeOnce()
	runtime, maps := r.Environment.Runtime, r.Environment.Maps
	startedAt := runtime.Now()
	for m, now := maps.Current(), startedAt; ; {
		wakeAt := sched.Earliest(now.Add(checkInterval), r.Deadline)
		for device := r.selectDevice(m); device != 0; device = r.selectDevice(m) {
			r.Send(slices.Index(r.devices, device), m, device, makeRequest(m, device), now)
			if r.Hedge != nil {
				// The hedge delay bounds this wait.
				wakeAt = r.Deadline
			}
		}
		if !r.retryAt.IsZero() {
			wakeAt = sched.Earliest(wakeAt, r.retryAt)
		}
		r.Wait(r.getMinVoteCount()-len(r.votes), wakeAt)
		r.collectResults()
		if r.hasEnough(r.votes.Contains) && (r.IsSufficient == nil || r.IsSufficient(r.votes)) && !r.awaitsBlob() {
			r.RecordSuccess()
			return r.votes, nil
		}
		m, now = maps.Current(), runtime.Now()
		if err := r.findFailure(m, now.Sub(startedAt), now); err != nil {
			return nil, err
		}
		r.scheduleRetries(now)
	}
}

// awaitsBlob keeps the hedges of other requests from replacing that of BlobSource without its cost.
func (r *Round[Request, Reply]) awaitsBlob() bool {
	return r.BlobSource != 0 && r.getDeviceState(r.BlobSource) == Pending
}

func (r *Round[Request, Reply]) getMinVoteCount() int {
	if r.Targets != nil {
		return len(r.Targets)
	}
	return r.placement.Partition.Policy().QuorumSize()
}

func (r *Round[Request, Reply]) hasEnough(isMember func(ring.DeviceID) bool) bool {
	if r.Targets == nil {
		return r.placement.HasQuorum(isMember)
	}
	return !slices.ContainsFunc(r.Targets, func(device ring.DeviceID) bool { return !isMember(device) })
}

func (r *Round[Request, Reply]) getDeviceState(device ring.DeviceID) State {
	return r.State(slices.Index(r.devices, device))
}

func (r *Round[Request, Reply]) hasRequestIn(state State) bool {
	for index := range r.devices {
		if r.State(index) == state {
			return true
		}
	}
	return false
}

// selectDevice returns the next device to call, or 0 if the requests so far can complete the Round.
func (r *Round[Request, Reply]) selectDevice(m *catalog.Map) ring.DeviceID {
	if first := r.First; first != 0 {
		r.First, r.firstDevice = 0, first
		return first
	}
	if r.Targets != nil {
		return r.selectIdleDevice(m, r.Targets)
	}
	isCountedOn := func(device ring.DeviceID) bool { return r.getDeviceState(device) >= Pending }
	policy := r.placement.Partition.Policy()
	for _, list := range [...]ring.List{r.placement.Current, r.placement.Next} {
		// Without a Pending request, IsSufficient has rejected the votes of a quorum.
		if list == nil || list.HasQuorum(policy, isCountedOn) && r.hasRequestIn(Pending) {
			continue
		}
		if device := r.selectVoter(m, list[:policy.VoterCount()]); device != 0 {
			return device
		}
	}
	return 0
}

func (r *Round[Request, Reply]) collectResults() {
	r.votes = r.votes[:0]
	for index, device := range r.devices {
		reply, err := r.Result(index)
		switch r.State(index) {
		case Succeeded:
			r.votes = append(r.votes, Vote[Reply]{Device: device, Reply: reply})
		case Failed:
			if !r.isPreempted() {
				r.lastErr = err
			}
			if r.BlocksRecovery && rpc.GetCode(err) == rpc.CodeRecovering && !slices.Contains(r.recovering, device) {
				r.recovering = append(r.recovering, device)
			}
		}
	}
}

// isPreempted reports whether a device has promised a higher ballot.
func (r *Round[Request, Reply]) isPreempted() bool {
	return rpc.GetCode(r.lastErr) == rpc.CodeNotLeader
}

// isRepeatable reports whether the request at index has failed and may be sent again.
func (r *Round[Request, Reply]) isRepeatable(index int) bool {
	_, err := r.Result(index)
	return r.State(index) == Failed && roundRetry.Covers(err)
}

// findFailure returns the error that ends an unfinished Round, if any.
func (r *Round[Request, Reply]) findFailure(m *catalog.Map, elapsed time.Duration, now time.Time) error {
	if r.isPreempted() {
		return r.lastErr
	}
	if err := CheckPlacement(m, r.placement); err != nil {
		return err
	}
	if r.Check != nil {
		if err := r.Check(m); err != nil {
			return err
		}
	}
	mayStillVote := func(device ring.DeviceID) bool {
		index := slices.Index(r.devices, device)
		if state := r.State(index); state == Succeeded || state == Failed && !r.isRepeatable(index) {
			return false
		}
		isAwaited := r.AwaitsSuspected && r.State(index) == Pending && !r.Environment.IsKnownDown(m, device)
		return elapsed < UnreachableTimeout || (isAwaited || r.Environment.IsReachable(m, device)) && !slices.Contains(r.recovering, device)
	}
	isPossible := r.hasEnough(func(device ring.DeviceID) bool { return r.votes.Contains(device) || mayStillVote(device) })
	// IsSufficient may have rejected a quorum, so the Round also needs a further vote.
	if isPossible && slices.ContainsFunc(r.devices, mayStillVote) && now.Before(r.Deadline) {
		return nil
	}
	err := rpc.Errorf(rpc.CodeUnavailable, "partition=%v: %d of %d devices answered", r.placement.Partition, len(r.votes), len(r.devices))
	if r.lastErr != nil {
		err = fmt.Errorf("%w: %w", err, r.lastErr)
	}
	return err
}

// scheduleRetries makes the repeatable requests Idle after a delay, once every other device has been called.
func (r *Round[Request, Reply]) scheduleRetries(now time.Time) {
	if r.retryAt.IsZero() {
		for index := 0; index < len(r.devices) && r.retryAt.IsZero(); index++ {
			if r.isRepeatable(index) {
				r.retryAt = now.Add(RetryBackoff.DrawDelay(r.Environment.Runtime, r.retryCount))
				r.retryCount++
			}
		}
		return
	}
	if now.Before(r.retryAt) {
		return
	}
	r.retryAt = time.Time{}
	if r.hasRequestIn(Idle) {
		return
	}
	for index := range r.devices {
		if r.isRepeatable(index) {
			r.Reset(index)
		}
	}
}

// CheckPlacement fails with rpc.CodeStaleMap unless placement is that of its partition in m.
func CheckPlacement(m *catalog.Map, placement ring.Placement) error {
	if current, _ := m.FindPlacement(placement.Partition); current.Epoch != placement.Epoch {
		return rpc.Errorf(rpc.CodeStaleMap, "partition=%v moved from epoch=%d to %d", placement.Partition, placement.Epoch, current.Epoch)
	}
	return nil
}
