package registertest

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// StartBarrier lets a new leader of the controllers settle bucket, or all buckets if that is 0, through the newest revision.
// It calls done with the result, after timeout at the latest.
func (c *Cluster) StartBarrier(bucket catalog.BucketID, timeout time.Duration, done func(isSettled bool)) {
	leader, revision, deadline := c.NewClient(rpc.RoleController), c.Map().Revision, c.World.Now().Add(timeout)
	barrier := &register.Barrier{Runtime: leader.Process, Transport: leader.Environment.Transport, GetMap: c.Map}
	leader.Process.Go(func() {
		isSettled := false
		for !isSettled && c.World.Now().Before(deadline) {
			leader.Process.Sleep(5 * time.Millisecond)
			isSettled = barrier.PollSettled(revision, bucket)
		}
		c.World.Schedule(0, leader.Process.Kill)
		done(isSettled)
	})
}

// RunBarrier runs the World until StartBarrier has a result.
func (c *Cluster) RunBarrier(bucket catalog.BucketID, timeout time.Duration) (isSettled bool) {
	isFinished := false
	c.StartBarrier(bucket, timeout, func(result bool) { isFinished, isSettled = true, result })
	c.World.RunUntil(2*timeout, func() bool { return isFinished })
	return isSettled
}
