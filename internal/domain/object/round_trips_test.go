package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// countRoundTrips returns the number of consecutive calls between processes for which operation waits.
func (f *fixture) countRoundTrips(operation func()) int {
	const delay = 40 * time.Millisecond
	f.cluster.Network.Intercept = func(from, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from == to {
			return 0, false
		}
		return delay, false
	}
	startedAt := f.runtime.Now()
	operation()
	roundTripCount := int(f.runtime.Now().Sub(startedAt) / delay)
	f.cluster.Network.Intercept = nil
	f.runtime.Sleep(2 * delay)
	return roundTripCount
}

func TestRoundTripsOfSmallRequests(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		putObject, deleteObject, expected := func() { f.putObject(f.makeData(4096)) }, func() { f.deleteVersion("") }, 2
		if f.target.Bucket == catalogtest.ColdBucket {
			expected = 3
		}
		takeCheckpoint := func() { checkCode(t, (&registertest.Client{Records: f.nodeRecords}).TakeCheckpoint(f.partition), "") }
		// The first request elects the coordinator.
		deleteObject()
		checkEqual(t, "round trips of a DELETE of an absent key", f.countRoundTrips(deleteObject), 2)
		checkEqual(t, "round trips of a PUT of a new key", f.countRoundTrips(putObject), expected)
		checkEqual(t, "round trips of a PUT of a recent key", f.countRoundTrips(putObject), expected)
		checkEqual(t, "round trips of a HEAD", f.countRoundTrips(func() { f.checkHead("", "") }), 1)
		takeCheckpoint()
		checkEqual(t, "round trips of a PUT of a checkpointed key", f.countRoundTrips(putObject), expected)
		takeCheckpoint()
		checkEqual(t, "round trips of a DELETE", f.countRoundTrips(deleteObject), 2)
	})
}
