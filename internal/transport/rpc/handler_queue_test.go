package rpc_test

import (
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

var (
	blockingMethod = rpc.NewMethod[deviceMessage, message](rpc.TransportMethods+3, "test.block", rpc.RoleNode|rpc.RoleDaemon)
	serialMethod   = rpc.NewMethod[deviceMessage, message](rpc.TransportMethods+4, "test.serial", rpc.RoleNode|rpc.RoleDaemon).
			WithMaxConcurrency(1)
	asyncMethod = rpc.NewMethod[deviceMessage, message](rpc.TransportMethods+5, "test.async", rpc.RoleDaemon)
	localMethod = rpc.NewMethod[deviceMessage, message](rpc.TransportMethods+6, "test.local", rpc.RoleNode).AsLocalOnly()
)

// deviceMessage is addressed to the device number/1000.
type deviceMessage struct {
	message
	Route struct{ Device uint32 }
}

func (m *deviceMessage) UnmarshalMsg(source []byte) (rest []byte, err error) {
	rest, err = m.message.UnmarshalMsg(source)
	m.Route.Device = uint32(m.number / 1000)
	return rest, err
}

// blockingServer sends the number of each request that starts to started. The handler returns after a value from finished.
type blockingServer struct {
	*rpc.Endpoint
	started  chan int
	finished chan struct{}
}

func (f *fixture) startBlockingServer() *blockingServer {
	s := &blockingServer{f.startClient(serverPeer, rpc.TestLimits{}), make(chan int, 2*rpc.MaxBlockingCount), make(chan struct{})}
	f.Cleanup(func() { close(s.finished) })
	mux := rpc.NewMux()
	handle := func(_ rpc.Peer, request *deviceMessage) (*message, error) {
		s.started <- request.number
		<-s.finished
		return &message{}, nil
	}
	blockingMethod.Handle(mux, handle)
	serialMethod.Handle(mux, handle)
	localMethod.Handle(mux, handle)
	asyncMethod.HandleAsync(mux, func(_ rpc.Peer, request *deviceMessage, respond func(*message, error)) {
		s.started <- request.number
		go func() {
			<-s.finished
			respond(&message{}, nil)
		}()
	})
	s.Serve(f.listenAs(serverPeer), mux)
	return s
}

func sendNumber(client *rpc.Endpoint, method *rpc.Method[*deviceMessage, *message], number int, timeout time.Duration) <-chan error {
	request, results := &deviceMessage{message: message{number: number}}, make(chan error, 1)
	request.Route.Device = uint32(number / 1000)
	method.Send(client, serverPeer, request, time.Now().Add(timeout), func(_ *message, err error) { results <- err })
	return results
}

func (s *blockingServer) requireStart(t *testing.T, expected int) {
	t.Helper()
	select {
	case number := <-s.started:
		if number != expected {
			t.Fatalf("request=%d has started, expected %d", number, expected)
		}
	case <-time.After(testTimeout):
		t.Fatalf("request=%d has not started", expected)
	}
}

func waitForCounts(t *testing.T, server *blockingServer, method *rpc.Descriptor, expected rpc.QueueCounts) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); server.CountQueuedRequests(method) != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("counts=%+v, expected %+v", server.CountQueuedRequests(method), expected)
		}
	}
}

func TestExpiredRequestNeverStarts(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		f := newFixture(t)
		server := f.startBlockingServer()
		client := server.Endpoint
		if !isLocal {
			client = f.startClient(clientPeer, rpc.TestLimits{})
		}
		first := sendNumber(client, serialMethod, 1, time.Minute)
		server.requireStart(t, 1)
		sendNumber(client, serialMethod, 2, 2*time.Second)
		waitForCounts(t, server, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1, Waiting: 1})
		waitForCounts(t, server, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1})
		sendNumber(client, serialMethod, 3, time.Minute)
		waitForCounts(t, server, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1, Waiting: 1})
		server.finished <- struct{}{}
		testutil.RequireNoError(t, <-first)
		server.requireStart(t, 3)
	}
}

func TestAbandonedHandlersDelayOnlyTheirQueue(t *testing.T) {
	f := newFixture(t)
	server, client := f.startBlockingServer(), f.startClient(clientPeer, rpc.TestLimits{})
	testutil.RequireNoError(t, client.ProbeAddress(t.Context(), serverPeer))
	const count = rpc.MaxAbandonedCount
	for range count {
		sendNumber(client, blockingMethod, 1, 3*time.Second)
		server.requireStart(t, 1)
	}
	waitForCounts(t, server, &blockingMethod.Descriptor, rpc.QueueCounts{Running: count, Abandoned: count})
	sendNumber(client, blockingMethod, 2, time.Minute)
	waitForCounts(t, server, &blockingMethod.Descriptor, rpc.QueueCounts{Running: count, Abandoned: count, Waiting: 1})
	sendNumber(client, blockingMethod, 1000, time.Minute)
	server.requireStart(t, 1000)
	sendNumber(f.startClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 2}, rpc.TestLimits{}), blockingMethod, 3, time.Minute)
	server.requireStart(t, 3)
	for range 3 {
		server.finished <- struct{}{}
	}
	server.requireStart(t, 2)
}

func TestFirstBurstOfHandlersIsBounded(t *testing.T) {
	server := newFixture(t).startBlockingServer()
	for range rpc.MaxBlockingCount + 1 {
		sendNumber(server.Endpoint, blockingMethod, 1, time.Minute)
	}
	waitForCounts(t, server, &blockingMethod.Descriptor, rpc.QueueCounts{Running: rpc.MaxBlockingCount, Waiting: 1})
	server.requireStart(t, 1)
}

// countAbandonedAfterBurst returns the number of handlers of method that run once all deadlines of a burst have passed.
func countAbandonedAfterBurst(t *testing.T, method *rpc.Method[*deviceMessage, *message]) int {
	server := newFixture(t).startBlockingServer()
	for range 8 * rpc.MaxAbandonedCount {
		sendNumber(server.Endpoint, method, 1, 5*time.Second)
	}
	var counts rpc.QueueCounts
	testutil.WaitUntil(t, time.Minute, "all deadlines have passed", func() bool {
		counts = server.CountQueuedRequests(&method.Descriptor)
		return counts.Running > 0 && counts.Abandoned == counts.Running && counts.Waiting == 0
	})
	return counts.Abandoned
}

func TestBurstOfAbandonedLocalHandlersIsBounded(t *testing.T) {
	if count := countAbandonedAfterBurst(t, localMethod); count > rpc.MaxAbandonedCount {
		t.Errorf("abandoned_count=%d, expected at most %d", count, rpc.MaxAbandonedCount)
	}
}

// The queue of a method that may wait for other processes admits handlers until the first deadlines have passed.
func TestBurstOfAbandonedHandlersIsBounded(t *testing.T) {
	count := countAbandonedAfterBurst(t, blockingMethod)
	testutil.ExpectFailure(t, "a burst leaves more abandoned handlers than the limit", count > rpc.MaxAbandonedCount)
}

// startLag leaves one running request of serialMethod for device 0, behind which another has expired.
func (s *blockingServer) startLag(t *testing.T, client *rpc.Endpoint) {
	t.Helper()
	sendNumber(client, serialMethod, 1, time.Minute)
	s.requireStart(t, 1)
	sendNumber(client, serialMethod, 2, 2*time.Second)
	waitForCounts(t, s, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1, Waiting: 1})
	waitForCounts(t, s, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1})
}

func TestQueuesOfLaggingDeviceShareLimits(t *testing.T) {
	f := newFixture(t)
	server, client := f.startBlockingServer(), f.startClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 2}, rpc.TestLimits{})
	testutil.RequireNoError(t, client.ProbeAddress(t.Context(), serverPeer))
	sendNumber(client, blockingMethod, 1, 2*time.Second)
	sendNumber(client, asyncMethod, 1, 2*time.Second)
	server.requireStart(t, 1)
	server.requireStart(t, 1)
	server.startLag(t, client)
	for _, method := range []*rpc.Method[*deviceMessage, *message]{blockingMethod, asyncMethod} {
		waitForCounts(t, server, &method.Descriptor, rpc.QueueCounts{Running: 1, Abandoned: 1})
		for range rpc.MaxAbandonedCount - 1 + rpc.MaxLaggingCount {
			sendNumber(client, method, 3, time.Minute)
		}
		waitForCounts(t, server, &method.Descriptor, rpc.QueueCounts{Running: rpc.MaxAbandonedCount, Abandoned: 1, Waiting: rpc.MaxLaggingCount})
		requireCode(t, <-sendNumber(client, method, 4, testTimeout), rpc.CodeUnreachable)
	}
	for range rpc.MinWaitingCount {
		sendNumber(client, serialMethod, 3, time.Minute)
	}
	waitForCounts(t, server, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1, Waiting: rpc.MinWaitingCount})
	requireCode(t, <-sendNumber(client, serialMethod, 4, testTimeout), rpc.CodeUnreachable)

	// Another device and another role keep their long queues.
	for range rpc.MaxSharedWaitingCount + 2 {
		sendNumber(client, serialMethod, 1000, time.Minute)
		sendNumber(server.Endpoint, serialMethod, 1, time.Minute)
	}
	waitForCounts(t, server, &serialMethod.Descriptor, rpc.QueueCounts{Running: 3, Waiting: rpc.MinWaitingCount + 2*(rpc.MaxSharedWaitingCount+1)})
}

func TestWaitingRequestsAreBounded(t *testing.T) {
	f := newFixture(t)
	server, client := f.startBlockingServer(), f.startClient(clientPeer, rpc.TestLimits{})
	for range 1 + rpc.MaxWaitingCount {
		sendNumber(client, serialMethod, 1, time.Minute)
	}
	waitForCounts(t, server, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1, Waiting: rpc.MaxWaitingCount})
	requireCode(t, <-sendNumber(client, serialMethod, 2, testTimeout), rpc.CodeOverloaded)
	go func() {
		for range rpc.MaxWaitingCount + 1 {
			<-server.started
		}
	}()
}

func TestQueueIsShortAfterAnExpiry(t *testing.T) {
	server := newFixture(t).startBlockingServer()
	server.startLag(t, server.Endpoint)
	for range rpc.MaxLaggingCount {
		sendNumber(server.Endpoint, serialMethod, 3, time.Minute)
	}
	waitForCounts(t, server, &serialMethod.Descriptor, rpc.QueueCounts{Running: 1, Waiting: rpc.MaxLaggingCount})
	requireCode(t, <-sendNumber(server.Endpoint, serialMethod, 4, testTimeout), rpc.CodeUnreachable)
}
