package stream

import (
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// callTimeout bounds a request to a queue, and one operation of its register.Coordinator.
const callTimeout = 5 * time.Second

var (
	appendMethod    = rpc.NewMethod[appendRequest, rpc.Empty](rpc.StreamMethods+0, "stream.append", rpc.RoleNode)
	getStatusMethod = rpc.NewMethod[statusRequest, Status](rpc.StreamMethods+1, "stream.get_status", rpc.RoleNode|rpc.OperatorRoles)

	retryBackoff = sched.Backoff{Initial: 10 * time.Millisecond, Max: time.Second}
)

// callQueue sends the result of makeRequest to the coordinator of the queue of target, and elects one if necessary.
func callQueue[Request, Reply rpc.Message](
	environment catalog.Environment, router register.Router, method *rpc.Method[Request, Reply], target catalog.TargetID,
	makeRequest func(catalog.Route) Request,
) (reply Reply, _ error) {
	placement, err := environment.Maps.Current().Locate(makeHeaderKey(target))
	if err != nil {
		return reply, err
	}
	call := register.CoordinatorCall{
		Environment: environment, Router: router, Partition: placement.Partition, Deadline: environment.Runtime.Now().Add(callTimeout),
		AttemptTimeout: callTimeout, Retry: rpc.RetryAll, RetriesLookup: true, Backoff: retryBackoff,
	}
	return register.CallCoordinator(call, method, func(route catalog.Route) (Request, error) { return makeRequest(route), nil })
}

// FetchStatus describes the queue of target. The request also starts its delivery.
func FetchStatus(environment catalog.Environment, router register.Router, target catalog.TargetID) (*Status, error) {
	return callQueue(environment, router, getStatusMethod, target, func(route catalog.Route) *statusRequest {
		return &statusRequest{Route: route, Target: target}
	})
}
