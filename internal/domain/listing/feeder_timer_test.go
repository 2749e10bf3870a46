package listing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

// putAtInterval starts writeCount writes, one in each interval. It returns their errors, and the duration of the slowest.
func (c *objectCluster) putAtInterval(writeCount int, interval time.Duration) (failures []error, maxDuration time.Duration) {
	runTask(c.t, c.gateway.Process, func() error {
		sched.ForEach(c.gateway.Process, writeCount, writeCount, func(index int) {
			c.gateway.Process.Sleep(time.Duration(index) * interval)
			startedAt := c.World.Now()
			_, err := c.objects.Put(object.PutInput{Target: makeTarget(formatName(index)), Payload: makePayload()})
			maxDuration = max(maxDuration, c.World.Now().Sub(startedAt))
			if err != nil {
				failures = append(failures, err)
			} else {
				c.sizes[formatName(index)] = 1
			}
		})
		return nil
	})
	return failures, maxDuration
}

// A coordinator that slows down answers one more request before it fails. The writes that have queued behind that request reach
// maxClientDelay before the silence of the shard does.
func TestLateReplyBeforeSilenceFailsNoWrite(t *testing.T) {
	t.Parallel()
	const replyDelay = 1700 * time.Millisecond
	for _, outage := range []time.Duration{5500 * time.Millisecond, 20 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				c := newObjectCluster(t, seed)
				c.putAtInterval(50, 10*time.Millisecond)
				c.World.RunFor(time.Second)
				startedAt, hasSent := c.World.Now(), map[rpc.Peer]bool{}
				c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
					if method != &feedMethod.Descriptor {
						return 0, false
					}
					if !hasSent[from] {
						hasSent[from] = true
						return replyDelay, false
					}
					// The next coordinator holds each request until its session has the header.
					return max(outage+replyDelay/2-c.World.Now().Sub(startedAt), 10*time.Millisecond), false
				}
				if failures, _ := c.putAtInterval(200, 50*time.Millisecond); len(failures) > 0 {
					t.Errorf("failure_count=%d, expected 0; first error=%v", len(failures), failures[0])
				}
				c.World.RunFor(time.Minute)
				c.checkIndex()
			})
		})
	}
}

// lateRefusalTransport refuses each feed request for overload, at the next of refusalTimes or else at once.
type lateRefusalTransport struct {
	rpc.Transport
	runtime      sched.Runtime
	refusalTimes []time.Time
}

func (t lateRefusalTransport) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	if method != &feedMethod.Descriptor {
		t.Transport.Send(peer, method, request, deadline, done)
		return
	}
	t.runtime.Go(func() {
		if index := slices.IndexFunc(t.refusalTimes, t.runtime.Now().Before); index >= 0 {
			t.runtime.Sleep(t.refusalTimes[index].Sub(t.runtime.Now()))
		}
		done(nil, rpc.Errorf(rpc.CodeOverloaded, "injected overload of %s", method.Name))
	})
}

func TestLateRefusalsFailWriteBeforeGatewayTimeout(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putAtInterval(50, 10*time.Millisecond)
	c.World.RunFor(time.Second)
	for _, feeder := range c.feeders {
		// Each silence is shorter than maxClientDelay.
		now := feeder.Runtime.Now()
		refusalTimes := []time.Time{now.Add(3800 * time.Millisecond), now.Add(8500 * time.Millisecond)}
		feeder.Transport = lateRefusalTransport{feeder.Transport, feeder.Runtime, refusalTimes}
	}
	const expectedDuration = 9 * time.Second
	if failures, duration := c.putAtInterval(1, 0); len(failures) != 1 || duration.Round(time.Second/2) != expectedDuration {
		t.Errorf("failures=%v after duration=%v, expected one after %v", failures, duration, expectedDuration)
	}
}
