package object

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/transport/rpc"
)

// expiringAuthorizer refuses a request from expiresAt on, as the S3 layer does after 25 s of silence.
type expiringAuthorizer struct {
	runtime   sched.Runtime
	tenant    catalog.TenantID
	expiresAt time.Time
}

func (a expiringAuthorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	return catalog.Access{Tenant: a.tenant, Revision: m.Revision}, nil
}

func (a expiringAuthorizer) CheckCanceled() error { return a.CheckExpired() }

func (a expiringAuthorizer) CheckExpired() error {
	if a.runtime.Now().Before(a.expiresAt) {
		return nil
	}
	return machine.NewError(CodeSlowDown, "the request has expired")
}

// A gateway with almost no processor time misses the deadlines of most calls. Here each step of a PUT succeeds shortly before its timeout.
func TestSlowStepsOfPutEndWithinClientTimeout(t *testing.T) {
	t.Parallel()
	stallDurations := map[string]time.Duration{
		"register.probe": 18 * time.Second, "register.observe": 18 * time.Second, "blob.put": 13 * time.Second, "blob.inventory": 13 * time.Second,
	}
	// The request must end with the step in which it expires: the first, the second or the third. One that has not expired succeeds.
	const unreachedMaxAge = 2 * time.Minute
	for maxAge, maxDuration := range map[time.Duration]time.Duration{
		10 * time.Second: 20 * time.Second, 25 * time.Second: 40 * time.Second, 45 * time.Second: 55 * time.Second,
		unreachedMaxAge: unreachedMaxAge,
	} {
		runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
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
			input.Authorizer = expiringAuthorizer{f.runtime, f.gateway.maps.Current().FindBucket(f.target.Bucket).Tenant, startedAt.Add(maxAge)}
			_, err := f.gateway.Put(input)
			if maxAge == unreachedMaxAge {
				checkCode(t, err, "")
				_, err = f.gateway.Head(GetInput{Target: f.target})
				checkCode(t, err, "")
				return
			}
			checkCode(t, err, CodeSlowDown)
			if elapsed := f.runtime.Now().Sub(startedAt); elapsed > maxDuration {
				t.Errorf("max_age=%v: elapsed=%v, expected at most %v", maxAge, elapsed, maxDuration)
			}
			_, err = f.gateway.Head(GetInput{Target: f.target})
			checkCode(t, err, CodeNoSuchKey)
		})
	}
}
