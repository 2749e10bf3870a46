package rpc_test

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestSecondResponsePanics(t *testing.T) {
	mux := rpc.NewMux()
	echoMethod.HandleAsync(mux, func(_ rpc.Peer, request *message, respond func(*message, error)) {
		respond(request, nil)
		defer func() {
			if recover() == nil {
				t.Error("the second response did not panic")
			}
		}()
		respond(request, nil)
	})
	handler, err := mux.FindHandler(clientPeer, echoMethod.ID)
	testutil.RequireNoError(t, err)
	handler.Serve(clientPeer, &message{}, func(rpc.Message, error) {})
}

func TestRecycleFollowsTheEncodingOfRemoteReplies(t *testing.T) {
	const callCount = 100
	f, mux, recycled := newFixture(t), rpc.NewMux(), make(chan [2]int, 2*callCount)
	method := rpc.NewMethod[message, message](rpc.TransportMethods+1, "test.negate", rpc.RoleNode)
	method.Recycle = func(request, reply rpc.Message) {
		numbers := [2]int{request.(*message).number, reply.(*message).number}
		*request.(*message), *reply.(*message) = message{}, message{}
		recycled <- numbers
	}
	method.Handle(mux, func(_ rpc.Peer, request *message) (*message, error) { return &message{number: -request.number}, nil })
	server, client := f.startClient(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})
	server.Serve(f.listenAs(serverPeer), mux)
	for number := 1; number <= callCount; number++ {
		// The numbers of the local calls are not expected in recycled.
		for _, current := range []struct {
			caller *rpc.Endpoint
			number int
		}{{caller: server, number: callCount + number}, {caller: client, number: number}} {
			reply, err := method.Call(sched.System{}, current.caller, serverPeer, &message{number: current.number}, time.Now().Add(testTimeout))
			testutil.RequireNoError(t, err)
			if reply.number != -current.number {
				t.Fatalf("reply=%d, expected %d", reply.number, -current.number)
			}
		}
		if numbers, expected := <-recycled, [2]int{number, -number}; numbers != expected {
			t.Fatalf("recycled=%v, expected %v", numbers, expected)
		}
	}
}
