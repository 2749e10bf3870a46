package register

import (
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// Router finds coordinators. Client implements it.
type Router interface {
	// FindCoordinator returns the route to the coordinator of partition, from a cache if possible,
	// and elects one if necessary.
	FindCoordinator(partition ring.PartitionID, deadline time.Time) (catalog.Route, error)
	// ForgetCoordinator drops the cached coordinator of partition if that is device. It never blocks.
	ForgetCoordinator(partition ring.PartitionID, device ring.DeviceID)
}

// FindCoordinator implements Router.
func (c *Client) FindCoordinator(partition ring.PartitionID, deadline time.Time) (catalog.Route, error) {
	for retry := (retryState{runtime: c.environment.Runtime, deadline: deadline}); ; {
		_, placement, err := c.findPlacement(partition)
		if err != nil {
			return catalog.Route{}, err
		}
		route, err := c.findRoute(placement, deadline)
		if err == nil || !retry.waitBeforeRetry(err) {
			return route, err
		}
	}
}

// findRoute makes one attempt to find the coordinator of placement.
func (c *Client) findRoute(placement ring.Placement, deadline time.Time) (catalog.Route, error) {
	m := c.environment.Maps.Current()
	observed, err := c.observe(m, placement, observeRequest{}, deadline)
	if err != nil {
		return catalog.Route{}, err
	}
	return m.MakeRoute(placement, observed.Ballot.Device), nil
}

// placementRouter is the Router of a request that is valid for only one placement epoch.
type placementRouter struct {
	*Client
	placement ring.Placement
}

// FindCoordinator implements Router, with one attempt.
func (r placementRouter) FindCoordinator(_ ring.PartitionID, deadline time.Time) (catalog.Route, error) {
	return r.findRoute(r.placement, sched.Earliest(deadline, r.environment.Runtime.Now().Add(callTimeout)))
}

// IsCoordinatorFailure reports whether a Router should forget the coordinator that has failed with err. After any
// other failure, that device may well coordinate the partition.
func IsCoordinatorFailure(err error) bool {
	code := rpc.GetCode(err)
	return code != rpc.CodeOverloaded && code != rpc.CodeStaleMap && code != rpc.CodeConflict
}

// CoordinatorCall is the destination and the retry policy of an idempotent request to the coordinator of a partition.
type CoordinatorCall struct {
	Environment catalog.Environment
	Router      Router
	Partition   ring.PartitionID
	// Deadline bounds all attempts, and AttemptTimeout the request of each.
	Deadline       time.Time
	AttemptTimeout time.Duration
	// Retry selects the failures of the request that lead to another attempt. With RetriesLookup, every failure of Router does.
	Retry         rpc.Retry
	RetriesLookup bool
	// MaxAttemptCount is zero if only Deadline limits the attempts.
	MaxAttemptCount int
	Backoff         sched.Backoff
}

// CallCoordinator sends the result of makeRequest to the coordinator. An error of makeRequest ends the call. If the
// deadline prevents a retry, the error has rpc.CodeUnavailable.
func CallCoordinator[Request, Reply rpc.Message](
	call CoordinatorCall, method *rpc.Method[Request, Reply], makeRequest func(catalog.Route) (Request, error),
) (reply Reply, _ error) {
	runtime := call.Environment.Runtime
	for retryCount := 0; ; retryCount++ {
		route, err := call.Router.FindCoordinator(call.Partition, call.Deadline)
		isRetryable := call.RetriesLookup
		if err == nil {
			request, requestErr := makeRequest(route)
			if requestErr != nil {
				return reply, requestErr
			}
			attemptDeadline := sched.Earliest(call.Deadline, runtime.Now().Add(call.AttemptTimeout))
			reply, err = quorum.CallDevice(call.Environment, method, route, request, attemptDeadline)
			if rpc.RetryAll.Covers(err) && IsCoordinatorFailure(err) {
				call.Router.ForgetCoordinator(call.Partition, route.Device)
			}
			isRetryable = call.Retry.Covers(err)
		}
		if !isRetryable || retryCount+1 == call.MaxAttemptCount {
			return reply, err
		}
		if !call.Backoff.SleepBefore(runtime, retryCount, call.Deadline) {
			return reply, rpc.Errorf(rpc.CodeUnavailable, "%s at partition=%v timed out: %v", method.Name, call.Partition, err)
		}
	}
}

// callPlacement is CallCoordinator for a caller that has its own retries. It repeats the request only once, if the
// cached coordinator has changed.
func callPlacement[Request, Reply rpc.Message](
	c *Client, method *rpc.Method[Request, Reply], placement ring.Placement, timeout time.Duration, makeRequest func(catalog.Route) Request,
) (Reply, error) {
	call := CoordinatorCall{
		Environment: c.environment, Router: placementRouter{Client: c, placement: placement}, Partition: placement.Partition,
		Deadline: c.environment.Runtime.Now().Add(timeout), AttemptTimeout: timeout, Retry: rpc.RetryNewLeader, MaxAttemptCount: 2,
	}
	return CallCoordinator(call, method, func(route catalog.Route) (Request, error) { return makeRequest(route), nil })
}
