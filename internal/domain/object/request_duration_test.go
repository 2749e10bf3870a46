package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// A gateway with almost no processor time misses the deadlines of most calls. Here each step of a PUT succeeds shortly before its timeout.
func TestSlowStepsOfPutEndWithinClientTimeout(t *testing.T) {
	const clientTimeout = time.Minute
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		// The commit is not slow, because the S3 layer would refuse it by then.
		stallDurations := map[string]time.Duration{
			"register.probe": 18 * time.Second, "register.observe": 18 * time.Second,
			"blob.put": 13 * time.Second, "blob.inventory": 13 * time.Second,
		}
		stallEnds := map[string]time.Time{}
		f.cluster.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if from.Role != rpc.RoleGateway {
				return 0, false
			}
			if _, hasStarted := stallEnds[method.Name]; !hasStarted {
				stallEnds[method.Name] = f.runtime.Now().Add(stallDurations[method.Name])
			}
			return max(stallEnds[method.Name].Sub(f.runtime.Now()), 0), false
		}
		startedAt := f.runtime.Now()
		input := PutInput{Target: f.target, Payload: makePayload(f.makeData(maxBufferedSize + 1)), Conditions: WriteConditions{IfNoneMatch: "*"}}
		_, err := f.gateway.Put(input)
		checkCode(t, err, "")
		testutil.ExpectFailure(t, "the timeouts of a request's steps add up", f.runtime.Now().Sub(startedAt) > clientTimeout)
	})
}
