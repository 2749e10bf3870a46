package listing

import (
	"fmt"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// attemptTimeout bounds one request to a shard, and one operation of its Coordinator.
	attemptTimeout = 3 * time.Second
	// callTimeout bounds all attempts of one call.
	callTimeout = 15 * time.Second
)

// retryBackoff paces the requests to a shard that fails.
var retryBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Max: time.Second}

// caller sends blocking, idempotent requests to the coordinators of shards.
type caller struct {
	catalog.Environment
	router register.Router
}

func (c caller) makeDeadline(timeout time.Duration) time.Time { return c.Runtime.Now().Add(timeout) }

// locateShard returns the partition of shard.
func (c caller) locateShard(shard shardKey) (ring.PartitionID, error) {
	placement, err := c.Maps.Current().Locate(shard.makeHeaderKey())
	return placement.Partition, err
}

// callPartition sends the result of makeRequest to the coordinator of partition until it succeeds,
// fails permanently or deadline passes. An error of makeRequest ends the call.
func callPartition[Request, Reply rpc.Message](
	c caller, method *rpc.Method[Request, Reply], partition ring.PartitionID, deadline time.Time,
	makeRequest func(m *catalog.Map, route catalog.Route) (Request, error),
) (Reply, error) {
	call := register.CoordinatorCall{
		Environment: c.Environment, Router: c.router, Partition: partition, Deadline: deadline,
		AttemptTimeout: attemptTimeout, Retry: rpc.RetryAll, RetriesLookup: true, Backoff: retryBackoff,
	}
	return register.CallCoordinator(call, method, func(route catalog.Route) (Request, error) {
		m := c.Maps.Current()
		route.Revision = m.Revision
		return makeRequest(m, route)
	})
}

// callShard is callPartition for the partition of shard.
func callShard[Request, Reply rpc.Message](
	c caller, method *rpc.Method[Request, Reply], shard shardKey, deadline time.Time,
	makeRequest func(m *catalog.Map, address shardAddress) (Request, error),
) (reply Reply, err error) {
	partition, err := c.locateShard(shard)
	if err != nil {
		return reply, err
	}
	return callPartition(c, method, partition, deadline, func(m *catalog.Map, route catalog.Route) (Request, error) {
		return makeRequest(m, shardAddress{route, shard.bucket, shard.id})
	})
}

// fetchBoundaries reads the shard map of bucket.
func (c caller) fetchBoundaries(bucket catalog.BucketID, deadline time.Time) ([]boundary, error) {
	var boundaries []boundary
	for last := (boundary{}); ; last = boundaries[len(boundaries)-1] {
		reply, err := callShard(c, getBoundariesMethod, shardKey{bucket, rootShard}, deadline,
			func(_ *catalog.Map, address shardAddress) (*boundaryRequest, error) {
				return &boundaryRequest{address, last}, nil
			})
		if err != nil {
			return nil, fmt.Errorf("read shard map of bucket_id=%d: %w", bucket, err)
		}
		boundaries = append(boundaries, reply.Boundaries...)
		if len(reply.Boundaries) < maxListLength {
			return boundaries, nil
		}
	}
}

// sendBoundary sends changed to the shard map of bucket.
func (c caller) sendBoundary(method *rpc.Method[*boundaryRequest, *rpc.Empty], bucket catalog.BucketID, changed boundary) error {
	_, err := callShard(c, method, shardKey{bucket, rootShard}, c.makeDeadline(callTimeout),
		func(_ *catalog.Map, address shardAddress) (*boundaryRequest, error) {
			return &boundaryRequest{address, changed}, nil
		})
	return err
}

func makeShardRequest(_ *catalog.Map, address shardAddress) (*shardRequest, error) {
	return &shardRequest{address}, nil
}

func (c caller) dropShard(shard shardKey) error {
	_, err := callShard(c, dropMethod, shard, c.makeDeadline(callTimeout), makeShardRequest)
	return err
}
