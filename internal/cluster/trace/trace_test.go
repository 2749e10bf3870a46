package trace

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const unit = time.Millisecond

func pollBatch(r *Recorder, subscription Subscription) *Batch {
	return testutil.MustSucceed(r.Poll(subscription))
}

// traceRequest returns the request whose handler is serve.
func traceRequest(t *testing.T, serve func(*Recorder)) (request Request) {
	synctest.Test(t, func(*testing.T) {
		r := new(Recorder)
		pollBatch(r, Subscription{ID: 1})
		timeline := r.StartRequest(time.Now(), 5*unit)
		serve(r)
		timeline.Finish(Request{})
		request = pollBatch(r, Subscription{ID: 1, IsFinal: true}).Requests[0]
	})
	return request
}

func waitInPhase(r *Recorder, phase Phase, duration time.Duration) {
	defer r.BeginWait().End(phase)
	time.Sleep(duration)
}

func waitForCall(r *Recorder, device ring.DeviceID, latency time.Duration) {
	call := r.BeginCall("read", device, 0, false)
	time.Sleep(latency)
	call.Finish(nil)
	call.RecordWait()
}

func finishRequest(r *Recorder, request Request, duration time.Duration) {
	r.StartRequest(time.Now(), duration).Finish(request)
}

func TestHooksAllocateNothingWithoutSubscriber(t *testing.T) {
	r := new(Recorder)
	pollBatch(r, Subscription{ID: 1, IsFinal: true})
	count := testing.AllocsPerRun(100, func() {
		if r.StartRequest(time.Now(), 0) != nil {
			t.Error("a request is traced after the final poll")
		}
		waitInPhase(r, PhaseBody, 0)
		waitForCall(r, 1, 0)
	})
	if count != 0 {
		t.Errorf("allocation_count=%v, expected 0", count)
	}
}

func BenchmarkHooksOfOneRequest(b *testing.B) {
	for _, subscriberCount := range []int{0, 1} {
		b.Run(fmt.Sprint("subscribers=", subscriberCount), func(b *testing.B) {
			r, now := new(Recorder), time.Now()
			pollBatch(r, Subscription{ID: 1, SlowerThan: time.Hour, IsFinal: subscriberCount == 0})
			for b.Loop() {
				timeline := r.StartRequest(now, 0)
				for device := range ring.DeviceID(5) {
					waitForCall(r, device, 0)
				}
				waitInPhase(r, PhaseResponse, 0)
				if timeline != nil {
					timeline.Finish(Request{})
				}
			}
		})
	}
}

func TestConcurrentWaitsCountOnce(t *testing.T) {
	request := traceRequest(t, func(r *Recorder) {
		waitInPhase(r, PhaseBody, 10*unit)
		var children sync.WaitGroup
		children.Go(func() { waitForCall(r, 1, 30*unit) })
		children.Go(func() { waitForCall(r, 2, 50*unit) })
		// This goroutine stands for a handler of the transport, which serves other requests.
		runDetached(func() { children.Go(func() { waitForCall(r, 3, 40*unit) }) })
		children.Wait()
		time.Sleep(7 * unit)
		waitInPhase(r, PhaseBody, 10*unit)
	})
	expected := []Span{
		{Phase: PhaseSocket, Duration: 5 * unit},
		{Phase: PhaseBody, Offset: 5 * unit, Duration: 20 * unit},
		{Phase: PhaseCall, Offset: 15 * unit, Duration: 30 * unit, Method: "read", Device: 1, CallCount: 1, Handler: 30 * unit},
		{Phase: PhaseCall, Offset: 45 * unit, Duration: 20 * unit, Method: "read", Device: 2, CallCount: 1, Handler: 20 * unit},
	}
	if !slices.Equal(request.Spans, expected) || request.Duration != 82*unit {
		t.Errorf("request=%+v, expected duration=82ms and spans=%+v", request, expected)
	}
}

// queueRuntime runs all tasks on the goroutine that receives them.
type queueRuntime struct {
	sched.System
	tasks chan func()
}

func (q queueRuntime) Go(task func()) { q.tasks <- task }

func TestTaskOnAReusedGoroutineBelongsToItsRequest(t *testing.T) {
	request := traceRequest(t, func(r *Recorder) {
		pool := queueRuntime{tasks: make(chan func())}
		var worker sync.WaitGroup
		runDetached(func() {
			worker.Go(func() {
				(<-pool.tasks)()
				waitForCall(r, 2, unit)
			})
		})
		r.WrapRuntime(pool).Go(func() { waitForCall(r, 1, unit) })
		worker.Wait()
	})
	if len(request.Spans) != 2 || request.Spans[1].Device != 1 {
		t.Errorf("spans=%+v, expected only the call of the request's own task", request.Spans)
	}
}

func TestRepeatedWaitsForOneCallFormOneSpan(t *testing.T) {
	request := traceRequest(t, func(r *Recorder) {
		call := r.BeginCall("read", 1, 0, false)
		time.Sleep(20 * unit)
		call.RecordWait()
		time.Sleep(20 * unit)
		call.Finish(nil)
		time.Sleep(unit)
		call.RecordWait()
	})
	if last := request.Spans[len(request.Spans)-1]; len(request.Spans) != 2 || last.Duration != 40*unit || last.Outcome != OutcomeAnswered {
		t.Errorf("spans=%+v, expected one answered call of 40ms", request.Spans)
	}
}

func TestSpansOfALongTransferAreBounded(t *testing.T) {
	const callCount = 5000
	request := traceRequest(t, func(r *Recorder) {
		for index := range callCount {
			waitForCall(r, ring.DeviceID(1+index%500), unit)
			waitInPhase(r, PhaseResponse, unit)
		}
	})
	var sum Span
	for _, span := range request.Spans {
		sum.Duration, sum.CallCount = sum.Duration+span.Duration, sum.CallCount+span.CallCount
	}
	if len(request.Spans) > maxDeviceSpanCount+1 || sum.Duration != request.Duration || sum.CallCount != callCount {
		t.Errorf("span_count=%d sum=%+v, expected duration=%v and call_count=%d", len(request.Spans), sum, request.Duration, callCount)
	}
}

func TestEachSubscriberGetsItsOwnBoundedBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(Recorder)
		low, high := Subscription{ID: 1, SlowerThan: 10 * unit}, Subscription{ID: 2, SlowerThan: 990 * unit}
		pollBatch(r, low)
		pollBatch(r, high)
		for index := range 1000 {
			finishRequest(r, Request{}, time.Duration(index+1)*unit)
		}
		for subscription, slowCount := range map[Subscription]int{low: 990, high: 10} {
			batch, keptCount := pollBatch(r, subscription), min(slowCount, maxRequestCount)
			if batch.FinishedCount != 1000 || len(batch.Requests) != keptCount || int(batch.DroppedCount) != slowCount-keptCount {
				t.Errorf("slower_than=%v: finished=%d kept=%d dropped=%d, expected slow_count=%d",
					subscription.SlowerThan, batch.FinishedCount, len(batch.Requests), batch.DroppedCount, slowCount)
			}
		}
	})
}

func TestSubscriptionsAreLimitedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(Recorder)
		for id := range uint64(maxSubscriberCount) {
			pollBatch(r, Subscription{ID: id})
		}
		if _, err := r.Poll(Subscription{ID: maxSubscriberCount}); rpc.GetCode(err) != rpc.CodeOverloaded {
			t.Errorf("error=%v, expected CodeOverloaded", err)
		}
		time.Sleep(subscriptionTimeout - time.Second)
		pollBatch(r, Subscription{ID: 0})
		time.Sleep(subscriptionTimeout - time.Second)
		if !r.isActive.Load() {
			t.Error("a renewed subscription has expired")
		}
		time.Sleep(2 * time.Second)
		if r.isActive.Load() {
			t.Error("the recording continues without polls")
		}
	})
}

func TestTableKeepsFrequentKeysAndExactTotals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, subscription := new(Recorder), Subscription{ID: 1, GroupBy: ByKey}
		pollBatch(r, subscription)
		for index := range 100000 {
			request := Request{Bucket: "b", Key: fmt.Sprint(index), ByteCount: 1}
			if index%50 == 0 {
				request.Key, request.Status = "popular", 503
			}
			finishRequest(r, request, unit)
		}
		batch := pollBatch(r, subscription)
		total, first := batch.Remainder, batch.Rows[0]
		for _, row := range batch.Rows {
			total.Add(&row)
		}
		if len(batch.Rows) > maxRowCount || total.Latencies.CountRequests() != 100000 || total.ByteCount != 100000 {
			t.Errorf("row_count=%d total=%+v, expected 100000 requests and bytes", len(batch.Rows), total)
		}
		if first.Name != "b/popular" || first.Latencies.CountRequests() != 2000 || first.ErrorCount != 2000 {
			t.Errorf("first row=%+v, expected 2000 failed requests of b/popular", first)
		}
	})
}
