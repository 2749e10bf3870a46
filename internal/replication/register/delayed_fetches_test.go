package register

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestFetchesAreBoundedOnlyBehindHungRead(t *testing.T) {
	const excessCount = 10
	for isDelayed, refusalCount := range map[bool]int{false: 0, true: excessCount} {
		r, m := newTestReplica(t), catalogtest.NewMap(catalogtest.Options{PartitionCount: 1})
		if isDelayed {
			r.device.Store = delayedStore{r.device.Store}
		}
		server := &Server{environment: catalog.Environment{Maps: fixedSource{m: m}}}
		server.devices.SetValue(1, r.device)
		request := &readRequest{Header: makeBallotHeader(1), Keys: []catalog.Key{testKey}}
		request.Header.Route = m.MakeRoute(testPlacement, 1)
		results := make(chan error, maxDelayedFetchCount+excessCount)
		// An accept holds the mutex while it reads the disk.
		r.mutex.Lock()
		for range cap(results) {
			go func() {
				_, err := server.handleFetch(rpc.NodePeer(1), request)
				results <- err
			}()
		}
		testutil.WaitUntil(t, 20*time.Second, "each fetch waits or is refused", func() bool {
			return len(results) == refusalCount && int(r.device.fetchCount.Load()) == cap(results)-refusalCount
		})
		for range refusalCount {
			RequireCode(t, <-results, rpc.CodeOverloaded)
		}
		r.mutex.Unlock()
		for range cap(results) - refusalCount {
			RequireCode(t, <-results, 0)
		}
		if fetchCount := r.device.fetchCount.Load(); fetchCount != 0 {
			t.Errorf("fetch_count=%d after all replies, expected 0", fetchCount)
		}
	}
}

func TestStatusRequestsBehindHungRead(t *testing.T) {
	const refusalCount = 10
	r, m := newTestReplica(t), catalogtest.NewMap(catalogtest.Options{PartitionCount: 1})
	server, store := &Server{environment: catalog.Environment{Maps: fixedSource{m: m}}}, r.device.Store
	server.devices.SetValue(1, r.device)
	request := makeBallotHeader(1)
	request.Route = m.MakeRoute(testPlacement, 1)
	results := make(chan error, maxBlockedCount+refusalCount)
	requestStatus := func() {
		_, err := server.handleStatus(rpc.NodePeer(1), &request)
		results <- err
	}
	// The second hang has the same bound as the first.
	for range 2 {
		r.device.Store = delayedStore{store}
		r.mutex.Lock()
		for range cap(results) {
			go requestStatus()
		}
		testutil.WaitUntil(t, 20*time.Second, "the excess is refused", func() bool { return len(results) >= refusalCount })
		for range refusalCount {
			RequireCode(t, <-results, rpc.CodeUnreachable)
		}
		r.mutex.Unlock()
		for range maxBlockedCount {
			RequireCode(t, <-results, 0)
		}
		r.device.Store = store
		requestStatus()
		RequireCode(t, <-results, 0)
	}
}
