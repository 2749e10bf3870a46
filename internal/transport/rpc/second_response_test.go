package rpc_test

import (
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestSecondResponseAnswersNoOtherRequest(t *testing.T) {
	f := newFixture(t)
	hasPanicked := func(respond func()) (result bool) {
		defer func() { result = recover() != nil }()
		respond()
		return false
	}
	for _, caller := range []*rpc.Endpoint{f.startServer(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})} {
		var respondToEarlier func()
		for number := range 100 {
			results := make(chan error, 1)
			holdMethod.Send(caller, serverPeer, &message{number: number}, time.Now().Add(testTimeout), func(_ *message, err error) { results <- err })
			respond := <-f.responders
			if respondToEarlier != nil && !hasPanicked(respondToEarlier) {
				t.Fatalf("a second response was accepted while request=%d was open", number)
			}
			respond()
			testutil.RequireNoError(t, <-results)
			respondToEarlier = respond
		}
	}
}
