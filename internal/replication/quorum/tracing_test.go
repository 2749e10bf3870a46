package quorum

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// delayingTransport answers its calls after latencies, in order. A tenth of each is queue time, and half is handler time.
type delayingTransport struct {
	rpc.Transport
	latencies []time.Duration
}

func (d *delayingTransport) SendTimed(
	_ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message, _ time.Time, times *rpc.ReplyTimes, done func(rpc.Message, error),
) {
	latency := d.latencies[0]
	d.latencies = d.latencies[1:]
	time.AfterFunc(latency, func() {
		*times = rpc.ReplyTimes{Queue: latency / 10, Handler: latency / 2}
		done(&rpc.Empty{}, nil)
	})
}

func TestTraceNamesTheAwaitedDevice(t *testing.T) {
	const unit = time.Millisecond
	method := rpc.NewMethod[rpc.Empty, rpc.Empty](1, "test.traced", rpc.RoleNode)
	answered := trace.Span{Device: 2, Duration: 300 * unit, Queue: 30 * unit, Handler: 150 * unit}
	for name, testCase := range map[string]struct {
		requiredCount int
		timeout       time.Duration
		isProposal    bool
		expected      trace.Span
	}{
		"last reply of the quorum": {requiredCount: 2, timeout: time.Second, expected: answered},
		"proposal":                 {requiredCount: 2, timeout: time.Second, isProposal: true, expected: answered},
		"timeout": {
			requiredCount: 3, timeout: 400 * unit, expected: trace.Span{Device: 3, Duration: 400 * unit, Outcome: trace.OutcomeUnanswered},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				testutil.MustSucceed(trace.Process.Poll(trace.Subscription{ID: 1}))
				transport := &delayingTransport{latencies: []time.Duration{10 * unit, 300 * unit, 500 * unit}}
				f := Fanout[*rpc.Empty, *rpc.Empty]{
					Environment: catalog.Environment{Runtime: sched.System{}, Transport: transport}, Method: method, IsProposal: testCase.isProposal,
				}
				timeline := trace.Process.StartRequest(time.Now(), 0)
				for index := range 3 {
					f.Send(index, &catalog.Map{}, ring.DeviceID(index+1), &rpc.Empty{}, time.Now())
				}
				f.Wait(testCase.requiredCount, time.Now().Add(testCase.timeout))
				timeline.Finish(trace.Request{})
				batch := testutil.MustSucceed(trace.Process.Poll(trace.Subscription{ID: 1, IsFinal: true}))
				time.Sleep(time.Second)

				spans, otherCount := batch.Requests[0].Spans, len(batch.Waits)
				if testCase.isProposal && len(batch.Waits) == 1 {
					spans, otherCount = []trace.Span{batch.Waits[0].Span}, len(spans)
				}
				expected := testCase.expected
				expected.Phase, expected.Method, expected.CallCount = trace.PhaseCall, method.Name, 1
				if !slices.Equal(spans, []trace.Span{expected}) || otherCount != 0 {
					t.Errorf("batch=%+v, expected only span=%+v", batch, expected)
				}
			})
		})
	}
}
