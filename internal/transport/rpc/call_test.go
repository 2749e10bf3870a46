package rpc_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// runLocalAndRemote runs test with the server as its own client, and with a separate client.
func runLocalAndRemote(t *testing.T, limits rpc.TestLimits, test func(f *fixture, client *rpc.Endpoint)) {
	t.Run("local", func(t *testing.T) {
		f := newFixture(t)
		test(f, f.startServer(serverPeer, limits))
	})
	t.Run("remote", func(t *testing.T) {
		f := newFixture(t)
		f.startServer(serverPeer, limits)
		test(f, f.startClient(clientPeer, limits))
	})
}

func TestConcurrentCallsInAllDirectionsKeepPayloads(t *testing.T) {
	f := newFixture(t)
	endpoints := []*rpc.Endpoint{f.startServer(serverPeer, rpc.TestLimits{}), f.startServer(clientPeer, rpc.TestLimits{})}
	sizes := []int{0, 1, 4096, 8192, 8193, 16384, 16385, 256 << 10, 1<<20 + 1}
	content := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var group sync.WaitGroup
	for worker := range 16 {
		group.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			for range 50 {
				offset := random.IntN(1 << 19)
				expected := content[offset:][:sizes[random.IntN(len(sizes))]]
				owner := buffer.Get(len(expected))
				copy(owner.Data, expected)
				request := &message{rpc.Payload{Data: owner.Data, Owner: owner}, offset, random.IntN(2) == 0}
				reply, err := callEcho(endpoints[worker%2], endpoints[random.IntN(2)].Peer(), request)
				owner.Release()
				if err != nil || reply.number != offset || !bytes.Equal(reply.Data, expected) {
					t.Errorf("echo of size=%d differs or failed: error=%v", len(expected), err)
					return
				}
				reply.Owner.Release()
			}
		})
	}
	group.Wait()
	if slices.ContainsFunc(endpoints, (*rpc.Endpoint).HasReservedCapacity) {
		t.Error("capacity stays reserved after the last reply")
	}
}

func TestRepliesMayOvertakeEarlierCalls(t *testing.T) {
	runLocalAndRemote(t, rpc.TestLimits{}, func(f *fixture, client *rpc.Endpoint) {
		var results []<-chan result
		var responders []func()
		for number := range 10 {
			results = append(results, sendRequest(client, holdMethod, &message{number: number}, testTimeout))
			responders = append(responders, <-f.responders)
		}
		for number, respond := range slices.Backward(responders) {
			respond()
			if received := <-results[number]; received.err != nil || received.reply.number != number {
				f.Fatalf("result=%+v, expected number=%d", received, number)
			}
		}
	})
}

func TestErrorKeepsItsFields(t *testing.T) {
	runLocalAndRemote(t, rpc.TestLimits{}, func(f *fixture, client *rpc.Endpoint) {
		reply, err := callEcho(client, serverPeer, &message{number: -1})
		expected := rpc.Error{Code: rpc.CodeStaleMap, Message: "number is negative", Revision: 7}
		if refusal, found := errors.AsType[*rpc.Error](err); reply != nil || !found || *refusal != expected {
			f.Fatalf("reply=%v error=%#v, expected %#v", reply, err, expected)
		}
	})
}

func TestDeadlineShowsWhetherRequestWasSent(t *testing.T) {
	t.Parallel()
	runLocalAndRemote(t, rpc.TestLimits{}, func(f *fixture, client *rpc.Endpoint) {
		testutil.RequireNoError(f, pingServer(client))
		requireCode(f, (<-sendRequest(client, holdMethod, &message{}, -time.Second)).err, rpc.CodeUnreachable)
		requireCode(f, (<-sendRequest(client, holdMethod, &message{}, deliveryTimeout)).err, rpc.CodeNoReply)
		(<-f.responders)()
		testutil.RequireNoError(f, pingServer(client))
		if len(f.responders) > 0 {
			f.Fatal("an expired request reached its handler")
		}
	})
}

func TestCloseFailsOutstandingAndLaterCalls(t *testing.T) {
	runLocalAndRemote(t, rpc.TestLimits{}, func(f *fixture, client *rpc.Endpoint) {
		results := sendRequest(client, holdMethod, &message{}, time.Hour)
		respond := <-f.responders
		client.Close()
		requireCode(f, (<-results).err, rpc.CodeNoReply)
		respond()
		requireCode(f, pingServer(client), rpc.CodeUnreachable)
	})
}

func TestCallCountLimit(t *testing.T) {
	runLocalAndRemote(t, rpc.TestLimits{CallCount: 1}, requireCapacityOfOneCall)
}

func TestHandlerCountLimit(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{HandlerCount: 1})
	requireCapacityOfOneCall(f, f.startClient(clientPeer, rpc.TestLimits{}))
}

func requireCapacityOfOneCall(f *fixture, client *rpc.Endpoint) {
	results := sendRequest(client, holdMethod, &message{}, testTimeout)
	respond := <-f.responders
	requireCode(f, pingServer(client), rpc.CodeOverloaded)
	respond()
	testutil.RequireNoError(f, (<-results).err)
	testutil.RequireNoError(f, pingServer(client))
	if count := f.echoCount.Load(); count != 1 {
		f.Fatalf("echo_count=%d, expected 1", count)
	}
}

func TestRefusedRequestLeavesConnectionUsable(t *testing.T) {
	unknownMethod := rpc.NewMethod[message, message](rpc.TransportMethods+99, "test.unknown", rpc.RoleNode)
	testCases := []struct {
		name         string
		limits       rpc.TestLimits
		method       *rpc.Descriptor
		request      rpc.Message
		expectedCode rpc.Code
	}{
		{"unknown method", rpc.TestLimits{}, &unknownMethod.Descriptor, makeMessage(100 << 10), rpc.CodeInvalid},
		{"malformed message", rpc.TestLimits{}, &echoMethod.Descriptor, &rpc.Empty{}, rpc.CodeInvalid},
		{"frame size", rpc.TestLimits{}, &echoMethod.Descriptor, makeMessage(rpc.MaxFrameSize + 1), rpc.CodeInvalid},
		{"queued bytes", rpc.TestLimits{QueuedBytes: 1 << 20}, &echoMethod.Descriptor, makeMessage(2 << 20), rpc.CodeOverloaded},
		{
			"reserve for small requests", rpc.TestLimits{RequestBytes: 1 << 20}, &echoMethod.Descriptor, makeMessage(1000 << 10), rpc.CodeOverloaded,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t)
			f.startServer(serverPeer, testCase.limits)
			proxy, client, errs := f.startProxy(), f.startClient(clientPeer, testCase.limits), make(chan error, 1)
			client.Send(serverPeer, testCase.method, testCase.request, time.Now().Add(testTimeout), func(_ rpc.Message, err error) { errs <- err })
			requireCode(t, <-errs, testCase.expectedCode)
			testutil.RequireNoError(t, pingServer(client))
			if f.echoCount.Load() != 1 || proxy.connectionCount.Load() != 1 {
				t.Fatalf("echo_count=%d connection_count=%d, expected 1 and 1", f.echoCount.Load(), proxy.connectionCount.Load())
			}
		})
	}
}

func TestQueuedRequestsShareTLSRecords(t *testing.T) {
	const requestCount, frameSize, recordOverhead = 2000, 17, 22
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	proxy, client := f.startProxy(), f.startClient(clientPeer, rpc.TestLimits{})
	proxy.pause()
	var results []<-chan result
	for range requestCount {
		results = append(results, sendRequest(client, echoMethod, &message{}, testTimeout))
	}
	proxy.resume()
	for _, received := range results {
		testutil.RequireNoError(t, (<-received).err)
	}
	if byteCount, limit := proxy.uploadedBytes.Load(), int64(requestCount*(frameSize+recordOverhead/4)); byteCount > limit {
		t.Fatalf("uploaded_bytes=%d, expected at most %d", byteCount, limit)
	}
}

func TestStalledBulkLaneDoesNotBlockOtherCalls(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	proxy, client := f.startProxy(), f.startClient(clientPeer, rpc.TestLimits{})
	testutil.RequireNoError(t, pingServer(client))
	request := makeMessage(16 << 20)
	request.isBulk = true
	testutil.RequireNoError(t, (<-sendRequest(client, echoMethod, request, testTimeout)).err)
	proxy.pausedFrom.Store(1)
	results := sendRequest(client, echoMethod, request, testTimeout)
	for range 100 {
		testutil.RequireNoError(t, pingServer(client))
	}
	if len(results) > 0 {
		t.Fatalf("the bulk call ended while its connection was paused: %v", (<-results).err)
	}
	proxy.resume()
	testutil.RequireNoError(t, (<-results).err)
}
