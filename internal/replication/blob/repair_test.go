package blob

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

func (c *testCluster) repairStatuses(usesHandoffs bool, statuses ...*Status) (copyCount int, err error) {
	return c.client.Repair(statuses, func(*Status) bool { return usesHandoffs }, func(int) error { return nil })
}

// countRequests returns the counts of later requests by method name.
func (c *testCluster) countRequests() map[string]int {
	counts := map[string]int{}
	c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		counts[method.Name]++
		return 0, false
	}
	return counts
}

func (c *testCluster) repairBlob(ref Ref, usesHandoffs bool, expectedCopyCount int) *Status {
	c.t.Helper()
	status, copyCount := c.surveyBlob(ref), 0
	c.requireSuccess(func() (err error) {
		copyCount, err = c.repairStatuses(usesHandoffs, status)
		return err
	})
	if copyCount != expectedCopyCount {
		c.t.Fatalf("copy_count=%d, expected %d", copyCount, expectedCopyCount)
	}
	return c.surveyBlob(ref)
}

func TestSurveyDoesNotWaitForPausedDevice(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, _ := c.uploadBlob(4096)
		c.getProcess(0).Pause()
		startedAt := c.gateway.Now()
		status := c.surveyBlob(upload.Ref)
		if delay := c.gateway.Now().Sub(startedAt); delay > 500*time.Millisecond || len(status.SilentDevices) != 1 {
			t.Errorf("the survey took delay=%v of simulated time, with silent_devices=%v", delay, status.SilentDevices)
		}
	})
}

func TestRepairRestoresMissingAndCorruptCopies(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		for _, size := range []int{5, 1 << 20} {
			upload, _ := c.uploadBlob(size)
			c.corruptCopy(upload.Ref, 0, 0)
			c.deleteCopy(upload.Ref, c.policy.CopyCount()-1)
			if margin := c.surveyBlob(upload.Ref).ComputeMargin(); margin != c.policy.FaultTolerance()-2 {
				t.Errorf("size=%d: margin=%d after two losses", size, margin)
			}
			if !c.repairBlob(upload.Ref, false, 2).IsComplete() {
				t.Errorf("size=%d: incomplete after the repair", size)
			}
		}
	})
}

func TestRepairUsesHandoffUntilPrimaryReturns(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, _ := c.uploadBlob(100_000)
		c.deleteCopy(upload.Ref, 1)
		store := c.stores[c.placement.Current[1]]
		store.SetOffline(true)
		c.repairBlob(upload.Ref, false, 0)
		if status := c.repairBlob(upload.Ref, true, 1); !status.IsFullyRedundant() || status.IsComplete() {
			t.Errorf("expected one copy on a handoff: %+v", status.Extents)
		}
		c.repairBlob(upload.Ref, true, 0)
		store.SetOffline(false)
		counts := c.countRequests()
		if !c.repairBlob(upload.Ref, true, 1).IsComplete() || counts[readCopiesMethod.Name]+counts[readMethod.Name] != 1 {
			t.Errorf("request_counts=%v, expected one copy to the primary without reconstruction", counts)
		}
	})
}

func TestRepairReportsUnreadableBlob(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		upload, _ := c.uploadBlob(100_000)
		for position := range c.policy.FaultTolerance() + 1 {
			c.deleteCopy(upload.Ref, position)
		}
		status := c.surveyBlob(upload.Ref)
		err := c.runTask(func() error {
			_, err := c.repairStatuses(true, status)
			return err
		})
		if status.ComputeMargin() != -1 || rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("margin=%d error=%v", status.ComputeMargin(), err)
		}
	})
}

func TestTrashedCopyIsReadableButNotLive(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, contents := c.uploadBlob(100)
	c.deleteCopy(upload.Ref, 0)
	c.deleteCopy(upload.Ref, 1)
	key, header := c.makeStorageKey(upload.Ref, 2), upload.Inline.Header
	header.TrashedAt = 1
	var batch storage.Batch
	batch.SetBlobHeader(key, EncodeHeader(key, &header))
	c.commitBatch(2, &batch)
	c.checkContents(upload.Ref, contents)
	if !c.repairBlob(upload.Ref, false, 3).IsComplete() {
		t.Error("incomplete after the repair")
	}
}

func TestEnsureWriteRuleAddsCopiesOnNewList(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		small, _ := c.uploadBlob(100)
		large, _ := c.uploadBlob(getMaxExtentSize(c.policy) + 1)
		c.publisher.Publish(catalogtest.StartReplacement(c.publisher.Latest(), c.placement.Partition, 0, 15))
		c.world.RunFor(time.Minute)
		c.getProcess(1).Pause()
		var receipts []Receipts
		c.requireSuccess(func() (err error) {
			receipts, err = c.client.EnsureWriteRule(c.owner, []Ref{small.Ref, {}, large.Ref}, c.gateway.Now().Add(10*time.Second))
			return err
		})
		if len(receipts) == 0 {
			t.Fatal("no receipts")
		}
		c.checkReceipts(receipts)
		c.checkWriteRuleOnDisks(small.Ref)
		c.checkWriteRuleOnDisks(large.Ref)
	})
}

func TestCopyOnUnlistedDeviceIsFound(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, contents := c.uploadBlob(100_000)
	c.deleteCopy(upload.Ref, 1)
	c.deleteCopy(upload.Ref, 2)
	c.publisher.Publish(catalogtest.CommitMove(catalogtest.StartReplacement(c.publisher.Latest(), c.placement.Partition, 0, 6),
		c.placement.Partition))
	c.world.RunFor(time.Minute)
	c.checkContents(upload.Ref, contents)
	c.repairBlob(upload.Ref, false, 3)
}

func TestListCopiesReturnsEveryPage(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	remaining := map[ID]bool{}
	for range maxPageLength + 5 {
		upload, _ := c.uploadBlob(1)
		remaining[upload.Ref.ID] = true
	}
	page := &InventoryPage{}
	for range 2 {
		c.requireSuccess(func() (err error) {
			page, err = c.client.ListCopies(c.placement, c.placement.Current[0], Query{}, page.NextCursor, c.gateway.Now().Add(time.Second))
			return err
		})
		for _, info := range page.Copies {
			delete(remaining, info.Header.ID)
		}
	}
	if len(remaining) != 0 || len(page.Copies) != 5 || len(page.NextCursor) != 0 {
		t.Errorf("unlisted_count=%d last_page_length=%d next_cursor=%q", len(remaining), len(page.Copies), page.NextCursor)
	}
}

func TestOnlyLongInventoriesCountAsRepairTraffic(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	for _, step := range []struct{ uploadCount, expectedItemCount int64 }{{minBulkPageLength - 1, 0}, {1, minBulkPageLength}} {
		for range step.uploadCount {
			c.uploadBlob(1)
		}
		var traffic cpuload.Traffic
		traffic.ReadIncrease()
		c.requireSuccess(func() error {
			_, err := c.client.ListCopies(c.placement, c.placement.Current[0], Query{}, nil, c.gateway.Now().Add(time.Second))
			return err
		})
		if count := traffic.ReadIncrease().RepairItemCount; count != step.expectedItemCount {
			t.Errorf("repair_item_count=%d, expected %d", count, step.expectedItemCount)
		}
	}
}

func TestServerRefusesInvalidPuts(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	upload, _, _ := c.tryUpload(100)
	device := c.placement.Current[0]
	for name, testCase := range map[string]struct {
		change       func(request *putRequest)
		expectedCode rpc.Code
	}{
		"flipped bit": {func(request *putRequest) { request.Data[0] ^= 1 }, rpc.CodeCorrupt},
		"valid checksum with another digest": {func(request *putRequest) {
			request.Data[0] ^= 1
			FormatPlain.writeChecksum(request.Header.CopyID(), request.Data, 0, 0)
		}, rpc.CodeCorrupt},
		"truncated":        {func(request *putRequest) { request.Data = request.Data[:3] }, rpc.CodeCorrupt},
		"another blob ID":  {func(request *putRequest) { request.Header.ID[0]++ }, rpc.CodeCorrupt},
		"no digest":        {func(request *putRequest) { request.Header.Digests = nil }, rpc.CodeInvalid},
		"another epoch":    {func(request *putRequest) { request.Route.Epoch++ }, rpc.CodeStaleMap},
		"another device":   {func(request *putRequest) { request.Route.Device = c.placement.Current[1] }, rpc.CodeInvalid},
		"unknown bucket":   {func(request *putRequest) { request.Owner = catalog.MakeObjectKey(99, "key") }, rpc.CodeInvalid},
		"owner is a part":  {func(request *putRequest) { request.Owner = catalog.MakePartKey(c.owner, catalog.UploadID{}, 1) }, rpc.CodeInvalid},
		"owner is missing": {func(request *putRequest) { request.Owner = "" }, rpc.CodeInvalid},
	} {
		request := &putRequest{Route: c.publisher.Latest().MakeRoute(c.placement, device), Owner: c.owner, Header: upload.Inline.Header}
		request.Data = bytes.Clone(upload.Inline.Data)
		testCase.change(request)
		err := c.runTask(func() error {
			_, err := putMethod.Call(c.gateway, c.client.environment.Transport, rpc.NodePeer(ring.NodeID(device)), request,
				c.gateway.Now().Add(time.Second))
			return err
		})
		if sequence := c.stores[device].Status().Sequence; rpc.GetCode(err) != testCase.expectedCode || sequence != 0 {
			t.Errorf("%s: error=%v commit_count=%d, expected code=%d", name, err, sequence, testCase.expectedCode)
		}
	}
}
