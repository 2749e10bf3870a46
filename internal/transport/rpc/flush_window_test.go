package rpc_test

import (
	"sync/atomic"
	"testing"

	"ringstore/internal/transport/rpc"
)

func TestDelayedFramesAreDelivered(t *testing.T) {
	f := newFixture(t)
	f.startServer(serverPeer, rpc.TestLimits{})
	p, client := f.startProxy(), f.startClient(clientPeer, rpc.TestLimits{})
	var delayCount atomic.Int64
	client.SetUtilizationSource(func() float64 {
		delayCount.Add(1)
		return 1
	})
	// The first requests wait for the handshake, so they form the batch that opens the window.
	p.pause()
	for _, burst := range []struct{ requestCount, payloadSize int }{{2, 0}, {1, 0}, {17, 0}, {3, 100 << 10}, {1, 0}} {
		results := make([]<-chan result, burst.requestCount)
		for index := range results {
			request := makeMessage(burst.payloadSize)
			request.number = index
			results[index] = sendRequest(client, echoMethod, request, testTimeout)
		}
		p.resume()
		for index := range results {
			if r := <-results[index]; r.err != nil || r.reply.number != index || len(r.reply.Data) != burst.payloadSize {
				t.Fatalf("burst=%+v index=%d: error=%v, expected the echo", burst, index, r.err)
			}
		}
	}
	if delayCount.Load() == 0 {
		t.Fatal("delay_count=0, expected at least 1")
	}
}
