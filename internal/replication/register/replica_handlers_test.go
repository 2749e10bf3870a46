package register

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// Other voters can choose a proposal, and its update can be answered, while the coordinator's own disk is still writing.
func TestQueuedAcceptRetainsItsPayload(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	store := memstore.New(process, memstore.Options{MinCommitLatency: time.Second, MaxCommitLatency: time.Second})
	d, err := openDevice(process, Disk{ID: 1, Incarnation: 1, IsNew: true, Store: store},
		catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}))
	RequireCode(t, err, 0)
	queueAccept := func(sequence uint64) rpc.Payload {
		record := makeEntries(makeVersion(1, sequence))[0].Record
		request := &acceptRequest{
			Header: makeBallotHeader(1), Proposals: []proposal{{Key: testKey, Record: record}}, Payload: rpc.Payload{Owner: newTestBuffer()},
		}
		RequireCode(t, d.getReplica(testPlacement.Partition).accept(request, true, func() error { return nil }, func(error) {}), 0)
		request.Owner.Release()
		return request.Payload
	}
	committed := queueAccept(1)
	world.RunFor(time.Minute)
	if hasReference(committed.Owner) {
		t.Error("the payload of a committed accept has not been released")
	}
	if !hasReference(queueAccept(2).Owner) {
		t.Error("the payload of a queued accept has been released")
	}
}

func TestProposalWithSeveralBlobsOwnsTheirData(t *testing.T) {
	t.Parallel()
	var d draft
	for index := range byte(2) {
		request := &updateRequest{Inline: &blob.Copy{Header: blob.Header{ID: blob.ID{index}}}, Payload: rpc.Payload{Data: []byte{index}}}
		d.inlineUpdates = append(d.inlineUpdates, &queuedUpdate{updateRequest: request})
	}
	var request acceptRequest
	d.addProposal(&request, false)
	for index, inline := range request.Proposals[0].Blobs {
		d.inlineUpdates[index].Data[0] = 0xff
		if !bytes.Equal(inline.Data, []byte{byte(index)}) || inline.Header.ID != d.record.Attached[index] {
			t.Errorf("blob at index=%d is %+v after the release of its update", index, inline)
		}
	}
	if len(request.Proposals[0].Blobs) != 2 || len(request.Data) != 0 {
		t.Errorf("request=%+v, expected 2 blobs and no payload", request)
	}
}

type fixedSource struct {
	catalog.Source
	m *catalog.Map
}

func (s fixedSource) Current() *catalog.Map { return s.m }

// The Server has no device, so each refusal precedes storage.
func TestInvalidRequestsAreRefusedBeforeStorage(t *testing.T) {
	t.Parallel()
	m, gateway := catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}), rpc.Peer{Role: rpc.RoleGateway}
	c := &coordinator{server: &Server{environment: catalog.Environment{Maps: fixedSource{m: m}}}}
	route, wrongRoute := m.MakeRoute(testPlacement, 1), catalog.Route{Partition: testPlacement.Partition + 1}
	RequireCode(t, checkEntry(m, wrongRoute, makeEntries(makeVersion(1, 1))[0]), rpc.CodeInvalid)
	RequireCode(t, c.checkUpdate(rpc.NodePeer(1), &updateRequest{Route: route, Key: testKey}), 0)
	RequireCode(t, c.checkUpdate(rpc.NodePeer(1), &updateRequest{Route: wrongRoute, Key: testKey}), rpc.CodeInvalid)
	RequireCode(t, c.checkUpdate(gateway, &updateRequest{Route: route, Key: testKey}), rpc.CodeForbidden)
	_, err := c.server.checkReadHeader(gateway, header{Route: route, Incarnation: 1})
	RequireCode(t, err, rpc.CodeForbidden)
	c.ballot = makeVersion(2, 0).Ballot
	RequireCode(t, c.checkUpdate(rpc.NodePeer(1), &updateRequest{Route: route, Key: testKey, Observed: makeVersion(1, 0)}), rpc.CodeNotLeader)
}

type backlogStore struct{ storage.Store }

func (s backlogStore) Status() storage.Status {
	status := s.Store.Status()
	status.HasReadBacklog = true
	return status
}

func TestFetchesAreBoundedOnlyBehindHungOrSlowReads(t *testing.T) {
	t.Parallel()
	const excessCount = 10
	for _, testCase := range []struct {
		wrapStore    func(storage.Store) storage.Store
		refusalCount int
	}{
		{func(store storage.Store) storage.Store { return store }, 0},
		{func(store storage.Store) storage.Store { return delayedStore{store} }, excessCount},
		{func(store storage.Store) storage.Store { return backlogStore{store} }, maxDelayedFetchCount + excessCount - maxBacklogFetchCount},
	} {
		r, m := newTestReplica(t), catalogtest.NewMap(catalogtest.Options{PartitionCount: 1})
		refusalCount := testCase.refusalCount
		r.device.Store = testCase.wrapStore(r.device.Store)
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
	t.Parallel()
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
