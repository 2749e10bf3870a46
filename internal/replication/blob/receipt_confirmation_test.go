package blob

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// requireRefreshWithout requires that the refreshed receipts of set omit the device at position.
func (c *testCluster) requireRefreshWithout(set *ReceiptSet, position int) {
	c.t.Helper()
	c.requireSuccess(func() error { return c.client.RefreshReceipts(set, c.gateway.Now().Add(time.Minute)) })
	c.checkReceipts(set.Receipts)
	if slices.ContainsFunc(slices.Concat(set.Receipts...), func(r Receipt) bool { return r.Device == c.placement.Current[position] }) {
		c.t.Errorf("receipts=%v include the failed device=%d", set.Receipts, c.placement.Current[position])
	}
}

func (c *testCluster) uploadReceiptSet() *ReceiptSet {
	upload, _ := c.uploadBlob(100_000)
	return &ReceiptSet{Owner: c.owner, Refs: []Ref{upload.Ref}, Receipts: upload.Receipts}
}

func TestRecentReceiptOfFailedHolderDoesNotCount(t *testing.T) {
	for name, markFailed := range map[string]func(*catalog.Map, ring.DeviceID) *catalog.Map{
		"down": func(m *catalog.Map, id ring.DeviceID) *catalog.Map {
			return catalogtest.SetNodeDown(m, ring.NodeID(id), true)
		},
		"lost disk": func(m *catalog.Map, id ring.DeviceID) *catalog.Map {
			device := *m.FindDevice(id)
			device.Incarnation, device.LostIncarnation = 2, 2
			return catalogtest.Apply(m, catalog.Delta{Devices: []*catalog.Device{&device}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, ring.Hot, 5)
			set := c.uploadReceiptSet()
			c.stores[c.placement.Current[0]].SetOffline(true)
			c.publisher.Publish(markFailed(c.publisher.Latest(), c.placement.Current[0]))
			c.world.RunFor(time.Minute)
			set.RequestedAt = c.gateway.BootNow()
			c.requireRefreshWithout(set, 0)
		})
	}
}

func TestConfirmationExpiresDuringSuspension(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	set := c.uploadReceiptSet()
	c.network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if to == c.publisher.Latest().DevicePeer(c.placement.Current[2]) {
			return 100 * time.Millisecond, false
		}
		return 0, false
	}
	// The first holder has answered by then.
	c.world.Schedule(50*time.Millisecond, func() {
		c.gateway.AddSuspension(time.Minute)
		c.stores[c.placement.Current[0]].SetOffline(true)
	})
	c.requireRefreshWithout(set, 0)
}

func TestReceiptsAreConfirmedAfterSlowReplacement(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot, 5)
	set := c.uploadReceiptSet()
	c.getProcess(0).Kill()
	c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "blob.put" {
			return 0, false
		}
		c.stores[c.placement.Current[1]].SetOffline(true)
		return 2 * MaxReceiptAge, false
	}
	c.requireRefreshWithout(set, 1)
}

// Repeated puts can leave fragment 0 on three holders, which would meet the write rule of a hot blob.
func TestCopiesOfOneFragmentDoNotConfirmColdBlob(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold, 14)
	set := c.uploadReceiptSet()
	status := c.surveyBlob(set.Refs[0])
	var copies stripe
	defer copies.release()
	c.requireSuccess(func() error {
		return c.client.fetchCopies(status, 0, 1, &copies, storage.PriorityClient, c.client.makeExtentDeadline())
	})
	for _, device := range c.placement.Current[10:12] {
		m := c.publisher.Latest()
		request := &putRequest{Route: m.MakeRoute(c.placement, device), Owner: c.owner, Header: *status.Extents[0].header, Payload: copies[0]}
		request.Header.Fragment = 0
		c.requireSuccess(func() error {
			_, err := putMethod.Call(c.gateway, c.client.environment.Transport, m.DevicePeer(device), request, c.client.makeExtentDeadline())
			return err
		})
	}
	c.getProcess(5).Kill()
	c.requireRefreshWithout(set, 5)
}

func TestSlowHoldersConfirmTheirReceipts(t *testing.T) {
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		set := c.uploadReceiptSet()
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return MaxReceiptAge + 100*time.Millisecond, false
		}
		c.requireSuccess(func() error { return c.client.RefreshReceipts(set, c.gateway.Now().Add(time.Minute)) })
		c.checkReceipts(set.Receipts)
	})
}

// Holders 0 and 1 answer at once, and fail while the confirmation waits for holder 11.
func TestAnswersExpireWhileAnotherHolderIsSilent(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold, 14)
	set := c.uploadReceiptSet()
	c.world.RunFor(time.Second)
	set.Receipts = []Receipts{nil}
	for _, location := range c.surveyBlob(set.Refs[0]).Extents[0].Locations {
		set.Receipts[0] = append(set.Receipts[0], location.Receipt)
	}
	c.network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to == c.publisher.Latest().DevicePeer(c.placement.Current[11])
	}
	c.world.Schedule(100*time.Millisecond, func() {
		c.stores[c.placement.Current[0]].SetOffline(true)
		c.stores[c.placement.Current[1]].SetOffline(true)
	})
	c.requireRefreshWithout(set, 0)
}
