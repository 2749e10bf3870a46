package blob

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// surveyDamagedBlobs uploads blobCount blobs of different sizes, and deletes their copies at position 1.
func (c *testCluster) surveyDamagedBlobs(blobCount int) (statuses []*Status) {
	for index := range blobCount {
		upload, _ := c.uploadBlob(1 + 3000*index)
		c.deleteCopy(upload.Ref, 1)
		statuses = append(statuses, c.surveyBlob(upload.Ref))
	}
	return statuses
}

func (c *testCluster) requireRepair(statuses []*Status) {
	c.t.Helper()
	c.requireSuccess(func() error {
		_, err := c.repairStatuses(false, statuses...)
		return err
	})
}

func (c *testCluster) requireComplete(statuses []*Status) {
	c.t.Helper()
	for index, status := range statuses {
		if !status.IsComplete() || !c.surveyBlob(status.Ref).IsComplete() {
			c.t.Errorf("the blob at index=%d is incomplete", index)
		}
	}
}

func TestRepairSharesRequestsBetweenBlobs(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		statuses, counts := c.surveyDamagedBlobs(30), c.countRequests()
		c.requireRepair(statuses)
		if len(counts) != 2 || counts[readCopiesMethod.Name] != CountDataFragments(c.policy) || counts[putCopiesMethod.Name] != 1 {
			t.Errorf("request_counts=%v, expected one read for each source and one put", counts)
		}
		c.requireComplete(statuses)
	})
}

func TestRepairReplacesSourcesThatFailAfterTheSurvey(t *testing.T) {
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		statuses := c.surveyDamagedBlobs(5)
		c.corruptCopy(statuses[1].Ref, 0, 0)
		c.deleteCopy(statuses[3].Ref, 0)
		c.requireRepair(statuses)
		for _, status := range statuses {
			if held := c.surveyBlob(status.Ref).Extents[0].collectHoldings(c.placement.Current); held[1] == 0 {
				c.t.Errorf("blob_size=%d has no copy at position 1", status.Ref.Size)
			}
		}
	})
}

func TestRepairAvoidsSourceThatHasHung(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		statuses, hungCount := c.surveyDamagedBlobs(4), 0
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
			request, isRead := message.(*readCopiesRequest)
			isHung := isRead && request.Route.Device == c.placement.Current[0]
			if isHung {
				hungCount++
			}
			return 0, isHung
		}
		for group := range slices.Chunk(statuses, 2) {
			c.requireRepair(group)
		}
		if hungCount != 1 {
			t.Errorf("hung_read_count=%d, expected 1", hungCount)
		}
		c.requireComplete(statuses)
	})
}

func TestRepairYieldsOnlyToActiveClients(t *testing.T) {
	for _, c := range []struct {
		isIdle, isUrgent bool
		expected         storage.Priority
	}{
		{expected: storage.PriorityRepair},
		{isUrgent: true, expected: storage.PriorityUrgent},
		{isIdle: true, expected: storage.PriorityClient},
	} {
		server := &Server{IsNodeIdle: func() bool { return c.isIdle }}
		if priority := server.selectPriority(c.isUrgent); priority != c.expected {
			t.Errorf("%+v: priority=%d", c, priority)
		}
	}
}

func TestWrongDigestStopsOnlyItsOwnBlob(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		statuses := c.surveyDamagedBlobs(3)
		header := *statuses[0].Extents[0].header
		header.Digests = make([]uint64, len(header.Digests))
		statuses[0].Extents[0].header = &header
		err := c.runTask(func() error {
			_, err := c.repairStatuses(true, statuses...)
			return err
		})
		if rpc.GetCode(err) != rpc.CodeCorrupt || statuses[0].IsFullyRedundant() {
			t.Errorf("error=%v, expected CodeCorrupt and no copy", err)
		}
		c.requireComplete(statuses[1:])
	})
}

func TestServerRefusesAllCopiesOfInvalidPut(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	first, _, _ := c.tryUpload(100)
	second, _, _ := c.tryUpload(200)
	device := c.placement.Current[0]
	for name, testCase := range map[string]struct {
		change       func(request *putCopiesRequest)
		expectedCode rpc.Code
	}{
		"flipped bit":   {change: func(request *putCopiesRequest) { request.Data[150] ^= 1 }, expectedCode: rpc.CodeCorrupt},
		"truncated":     {change: func(request *putCopiesRequest) { request.Data = request.Data[:150] }, expectedCode: rpc.CodeCorrupt},
		"another epoch": {change: func(request *putCopiesRequest) { request.Route.Epoch++ }, expectedCode: rpc.CodeStaleMap},
		"no size":       {change: func(request *putCopiesRequest) { request.Copies[1].Header.ExtentSize = 0 }, expectedCode: rpc.CodeInvalid},
		"unknown bucket": {
			change: func(request *putCopiesRequest) { request.Copies[1].Owner = catalog.MakeObjectKey(99, "key") }, expectedCode: rpc.CodeInvalid,
		},
	} {
		request := &putCopiesRequest{
			Route:   c.publisher.Latest().MakeRoute(c.placement, device),
			Copies:  []ownedHeader{{Owner: c.owner, Header: first.Inline.Header}, {Owner: c.owner, Header: second.Inline.Header}},
			Payload: rpc.Payload{Data: append(bytes.Clone(first.Inline.Data), second.Inline.Data...)},
		}
		testCase.change(request)
		err := c.runTask(func() error {
			peer := rpc.NodePeer(ring.NodeID(device))
			_, err := putCopiesMethod.Call(c.gateway, c.client.environment.Transport, peer, request, c.gateway.Now().Add(time.Second))
			return err
		})
		if sequence := c.stores[device].Status().Sequence; rpc.GetCode(err) != testCase.expectedCode || sequence != 0 {
			t.Errorf("%s: error=%v commit_count=%d, expected code=%d", name, err, sequence, testCase.expectedCode)
		}
	}
}

type backlogStore struct{ storage.Store }

func (s backlogStore) Status() storage.Status {
	status := s.Store.Status()
	status.HasReadBacklog = true
	return status
}

func TestPagesAreBoundedOnlyDuringBacklog(t *testing.T) {
	for _, testCase := range []struct {
		hasBacklog   bool
		runningCount int32
		expectedCode rpc.Code
	}{{false, maxBacklogPageCount, 0}, {true, maxBacklogPageCount - 1, 0}, {true, maxBacklogPageCount, rpc.CodeOverloaded}} {
		c := newTestCluster(t, 1, ring.Hot, 5)
		device := c.devices[c.placement.Current[0]]
		if testCase.hasBacklog {
			device.Store = backlogStore{device.Store}
		}
		device.pageRequestCount.Store(testCase.runningCount)
		inventoryErr := c.runTask(func() error {
			_, err := c.client.ListCopies(c.placement, device.ID, Query{}, nil, c.gateway.Now().Add(time.Second))
			return err
		})
		putErr := c.runTask(func() error {
			request, peer := &putCopiesRequest{Route: c.publisher.Latest().MakeRoute(c.placement, device.ID)}, rpc.NodePeer(ring.NodeID(device.ID))
			_, err := putCopiesMethod.Call(c.gateway, c.client.environment.Transport, peer, request, c.gateway.Now().Add(time.Second))
			return err
		})
		if rpc.GetCode(inventoryErr) != testCase.expectedCode || rpc.GetCode(putErr) != testCase.expectedCode ||
			device.pageRequestCount.Load() != testCase.runningCount {
			t.Errorf("%+v: inventory_error=%v put_error=%v request_count=%d", testCase, inventoryErr, putErr, device.pageRequestCount.Load())
		}
	}
}
