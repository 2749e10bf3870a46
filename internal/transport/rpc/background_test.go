package rpc_test

import (
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

type costedMessage struct{ message }

func (m *costedMessage) EstimateCost() time.Duration { return time.Duration(m.number) }

// blockingBudget defers each request until release is closed.
type blockingBudget struct {
	waiting, release chan struct{}
	costs            [rpc.MaxClass + 1]atomic.Int64
}

func (b *blockingBudget) WaitForRequest(class rpc.Class, cost time.Duration) {
	b.ChargeCost(class, cost)
	b.waiting <- struct{}{}
	<-b.release
}

func (b *blockingBudget) ChargeCost(class rpc.Class, cost time.Duration) {
	b.costs[class].Add(int64(cost))
}

func TestDeferredRequestIsChargedAndDelaysNoOther(t *testing.T) {
	const class = rpc.Class(2)
	f, mux, budget := newFixture(t), rpc.NewMux(), &blockingBudget{waiting: make(chan struct{}), release: make(chan struct{})}
	method := rpc.NewMethod[costedMessage, costedMessage](rpc.TransportMethods+1, "test.double", rpc.RoleNode).WithMaxConcurrency(1)
	method.Handle(mux, func(_ rpc.Peer, request *costedMessage) (*costedMessage, error) {
		return &costedMessage{message{number: 2 * request.number}}, nil
	})
	mux.SetBudget(budget)
	server, client := f.startClient(serverPeer, rpc.TestLimits{}), f.startClient(clientPeer, rpc.TestLimits{})
	server.Serve(f.listenAs(serverPeer), mux)

	deadline, errs := time.Now().Add(testTimeout), make(chan error, 2)
	for _, caller := range []*rpc.Endpoint{client, server} {
		caller.Send(serverPeer, method.WithClass(class), &costedMessage{message{number: 10}}, deadline, func(_ rpc.Message, err error) { errs <- err })
		<-budget.waiting
	}
	_, err := method.Call(sched.System{}, client, serverPeer, &costedMessage{message{number: 1000}}, deadline)
	testutil.RequireNoError(t, err)
	if len(errs) != 0 {
		t.Fatal("a request of background work has not waited for the budget")
	}
	close(budget.release)
	testutil.RequireNoError(t, <-errs)
	testutil.RequireNoError(t, <-errs)
	if cost, otherCost := budget.costs[class].Load(), budget.costs[0].Load(); cost != 60 || otherCost != 0 {
		t.Errorf("cost=%d other_cost=%d, expected 60 for two requests and their replies, and 0", cost, otherCost)
	}
}
