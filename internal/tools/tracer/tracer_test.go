package tracer

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/cluster/trace"
)

const unit = time.Millisecond

func TestSummaryAttributesAnUpdateToTheVoterThatItsCoordinatorAwaited(t *testing.T) {
	m := &catalog.Map{
		Nodes:   []*catalog.Node{1: {ID: 1, Name: "coordinator"}, 2: {ID: 2, Name: "voter"}},
		Devices: []*catalog.Device{1: {ID: 1, Node: 1, Name: "disk"}, 2: {ID: 2, Node: 2, Name: "disk"}},
	}
	makeWait := func(partition ring.PartitionID, start, duration time.Duration) trace.CoordinatorWait {
		span := trace.Span{Phase: trace.PhaseCall, Method: "accept", Partition: partition, Device: 2, Duration: duration, Handler: duration}
		return trace.CoordinatorWait{StartedAt: int64(start), Span: span}
	}
	var waits waitIndex
	// Only the first belongs to the request. The others overlap it, begin earlier, end later, or belong to another partition or node.
	waits.addBatch(NodeBatch{Node: 1, Batch: &trace.Batch{Waits: []trace.CoordinatorWait{
		makeWait(7, 30*unit, 200*unit), makeWait(7, 40*unit, 20*unit), makeWait(7, 0, 210*unit), makeWait(7, 240*unit, 70*unit),
		makeWait(8, 30*unit, 220*unit),
	}}})
	waits.addBatch(NodeBatch{Node: 2, Batch: &trace.Batch{Waits: []trace.CoordinatorWait{makeWait(7, 30*unit, 220*unit)}}})
	s := newSummarizer()
	s.addRequest(describeRequest(m, &trace.Request{Gateway: "gateway", Duration: 320 * unit, Spans: []trace.Span{
		{Phase: trace.PhaseSocket, Duration: 10 * unit},
		{
			Phase: trace.PhaseCall, Method: updateMethodName, Partition: 7, Device: 1,
			Offset: 10 * unit, Duration: 290 * unit, Queue: 4 * unit, Handler: 280 * unit,
		},
	}}, &waits))
	summary := s.finishSummary(nil)
	requireShares(t, summary.Nodes, map[string]Milliseconds{"voter": 200, "coordinator": 90, "gateway": 30})
	requireShares(t, summary.Gateways, map[string]Milliseconds{"gateway": 320})
	requireShares(t, summary.Phases, map[string]Milliseconds{
		"socket": 10, "gateway": 20, "accept handler": 200, "register.update queue": 4, "register.update handler": 80, "register.update transit": 6,
	})
	if first := summary.Nodes[0]; first.Name != "voter" || first.RequestCount != 1 || first.Percent != 62.5 {
		t.Errorf("first share=%+v, expected the voter with 62.5%% of one request", first)
	}
}

func requireShares(t *testing.T, shares []Share, expected map[string]Milliseconds) {
	t.Helper()
	actual := map[string]Milliseconds{}
	for _, share := range shares {
		actual[share.Name] = share.Duration
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("shares=%v, expected %v", actual, expected)
	}
}

type constantSource struct{ catalog.Source }

func (constantSource) Current() *catalog.Map {
	return &catalog.Map{Nodes: []*catalog.Node{1: {ID: 1, Name: "node"}}}
}

func TestExpiredSubscriptionMakesItsNodeIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder trace.Recorder
		p := &poller{environment: catalog.Environment{Maps: constantSource{}}, nodes: map[ring.NodeID]*polledNode{}}
		for _, step := range []struct {
			delay    time.Duration
			expected []string
		}{{0, nil}, {time.Second, nil}, {time.Minute, []string{"node"}}, {time.Second, nil}} {
			time.Sleep(step.delay)
			p.beginPoll(1)
			batch, err := recorder.Poll(p.subscription)
			p.finishPoll(1, time.Now(), batch, err)
			if names := p.takeIncompleteNodes(); !slices.Equal(names, step.expected) {
				t.Errorf("incomplete_nodes=%v after delay=%v, expected %v", names, step.delay, step.expected)
			}
		}
	})
}

func TestWaitIndexIsBounded(t *testing.T) {
	var waits waitIndex
	batch := NodeBatch{Batch: &trace.Batch{Waits: make([]trace.CoordinatorWait, 512)}}
	for range 1000 {
		waits.addBatch(batch)
	}
	if count := len(waits.current[waitKey{}]) + len(waits.previous[waitKey{}]); count < maxGenerationSize || count > 2*maxGenerationSize {
		t.Errorf("wait_count=%d, expected one to two generations of %d", count, maxGenerationSize)
	}
}

func TestClockEstimateIgnoresSlowPollsAndFollowsAStep(t *testing.T) {
	var estimate clockEstimate
	now := time.Unix(1000, 0)
	estimate.addSample(now, now.Add(2*unit), now.Add(unit-time.Hour).UnixNano())
	estimate.addSample(now, now.Add(400*unit), now.Add(unit-time.Hour).UnixNano())
	if estimate.offset != time.Hour {
		t.Errorf("offset=%v after a slow poll, expected 1h", estimate.offset)
	}
	for range 10 {
		estimate.addSample(now, now.Add(4*unit), now.Add(2*unit).UnixNano())
	}
	if estimate.offset != 0 {
		t.Errorf("offset=%v after a step, expected 0", estimate.offset)
	}
}
