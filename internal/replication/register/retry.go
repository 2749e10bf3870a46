package register

import (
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
	// operationRetry selects the failures after which a Client starts another attempt. An overload reaches its caller at once.
	operationRetry = rpc.RetryNoReply | rpc.RetryUnreachable | rpc.RetryCatchUp | rpc.RetryNewLeader | rpc.RetryPartitionState
)

// newRound returns a round that calls all targets or, if that is nil, a quorum.
func newRound[Request, Reply rpc.Message](
	environment catalog.Environment, method *rpc.Method[Request, Reply], placement ring.Placement, targets ring.List,
) *quorum.Round[Request, Reply] {
	r := quorum.NewRound(environment, method, placement, environment.Runtime.Now().Add(callTimeout))
	r.Targets = targets
	return r
}

// retryState paces the attempts of one operation.
type retryState struct {
	runtime      sched.Runtime
	deadline     time.Time
	failureCount int
	// unreachableSince is the start of the current run of failures to reach enough devices.
	unreachableSince time.Time
}

func (c *Client) makeRetryState(timeout time.Duration) retryState {
	return retryState{runtime: c.environment.Runtime, deadline: c.environment.Runtime.Now().Add(timeout)}
}

func (r *retryState) makeAttemptDeadline() time.Time {
	return sched.Earliest(r.deadline, r.runtime.Now().Add(callTimeout))
}

// waitBeforeRetry reports whether another attempt may follow one that failed with err. The first retry has no delay.
func (r *retryState) waitBeforeRetry(err error) bool {
	if !operationRetry.Covers(err) {
		return false
	}
	now := r.runtime.Now()
	switch code := rpc.GetCode(err); {
	case code != rpc.CodeUnreachable && code != rpc.CodeUnavailable:
		r.unreachableSince = time.Time{}
	case r.unreachableSince.IsZero():
		r.unreachableSince = now
	case now.Sub(r.unreachableSince) >= quorum.UnreachableTimeout:
		return false
	}
	r.failureCount++
	if r.failureCount == 1 {
		return now.Before(r.deadline)
	}
	return quorum.RetryBackoff.SleepBefore(r.runtime, r.failureCount-2, r.deadline)
}
