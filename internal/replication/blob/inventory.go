package blob

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// A page of an inventory ends after maxPageLength copies, or after it has verified maxVerifiedSize bytes or for maxVerifyDuration.
const (
	maxPageLength     = 1024
	maxVerifiedSize   = 64 << 20
	maxVerifyDuration = 5 * time.Second
)

// minBulkPageLength is the number of copies from which a page takes much longer than the request of a client. The surveys of
// changed keys in a healthy cluster are shorter.
const minBulkPageLength = 128

// ListCopies returns the page of device's copies that starts at cursor, which is nil for the first
// page. The page reflects every removal that passed its epoch check before the request.
func (c *Client) ListCopies(
	placement ring.Placement, device ring.DeviceID, query Query, cursor []byte, deadline time.Time,
) (*InventoryPage, error) {
	return c.listCopies(placement, device, query, cursor, deadline, false)
}

// listCopies is ListCopies. With awaitsSuspected, a suspicion of device does not end a request.
func (c *Client) listCopies(
	placement ring.Placement, device ring.DeviceID, query Query, cursor []byte, deadline time.Time, awaitsSuspected bool,
) (*InventoryPage, error) {
	callDevice := quorum.CallDevice[*inventoryRequest, *InventoryPage]
	if awaitsSuspected {
		callDevice = quorum.CallDeviceUntilDown
	}
	for retryCount := 0; ; retryCount++ {
		m := c.environment.Maps.Current()
		request := &inventoryRequest{
			Route: m.MakeRoute(placement, device), Query: query, Cursor: cursor, IsUnlisted: !isListed(placement, device),
			IsBackground: c.isBackground(),
		}
		page, err := callDevice(c.environment, inventoryMethod, request.Route, request, deadline)
		current, _ := m.FindPlacement(placement.Partition)
		if !transferRetry.Covers(err) || current.Epoch != placement.Epoch || !c.environment.IsReachable(m, device) ||
			!c.waitBeforeRetry(retryCount, deadline) {
			return page, err
		}
	}
}

// ListCorruptOwners returns the keys of which a device of node has found a copy corrupt. If they exceed one reply, successive
// calls cycle through them.
func (c *Client) ListCorruptOwners(node ring.NodeID, deadline time.Time) ([]CorruptOwner, error) {
	reply, err := corruptionMethod.Call(c.environment.Runtime, c.environment.Transport, rpc.NodePeer(node), &rpc.Empty{}, deadline)
	if err != nil {
		return nil, err
	}
	return reply.Owners, nil
}

// CompareNames defines the order of Query.Blobs.
func CompareNames(a, b Name) int {
	return cmp.Or(cmp.Compare(a.Owner, b.Owner), bytes.Compare(a.ID[:], b.ID[:]))
}

func (s *Server) handleInventory(caller rpc.Peer, request *inventoryRequest) (*InventoryPage, error) {
	m := s.environment.LearnFromRoute(caller, request.Route)
	device, err := s.findDevice(m, request.Route, request.IsUnlisted)
	if err != nil {
		return nil, err
	}
	defer device.pageRequestCount.Add(-1)
	if err := device.countPageRequest(); err != nil {
		return nil, err
	}
	names := request.Query.Blobs
	if len(names) > MaxQueryLength || !slices.IsSortedFunc(names, CompareNames) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "query with blob_count=%d is unordered or exceeds the limit of %d", len(names), MaxQueryLength)
	}
	for _, name := range names {
		if err := checkOwner(m, request.Route, name.Owner); err != nil {
			return nil, err
		}
	}
	// The count is read first, so that the page reflects every removal that it includes.
	surplusRemovalCount := device.getSurplusRemovalCount(request.Route.Partition)
	if err := device.waitForRemovals(s.environment.Runtime); err != nil {
		return nil, err
	}
	page, err := device.ListPage(request.Route.Partition, request.Query, request.Cursor)
	page.SurplusRemovalCount = surplusRemovalCount
	if request.Query.WithSpace {
		status := device.Store.Status()
		page.UsedBytes, page.FreeBytes = status.UsedBytes, status.FreeBytes
	}
	if len(page.Copies) >= minBulkPageLength {
		cpuload.RecordRepairItems(len(page.Copies))
	}
	if err == nil && request.Query.Verify {
		err = s.verifyPage(device, request, page)
	}
	return page, err
}

// ListPage is Client.ListCopies for a local device. Query.Verify only limits the size of the page.
func (d *Device) ListPage(partition ring.PartitionID, query Query, cursor []byte) (*InventoryPage, error) {
	return d.listPage(partition, query, cursor, false)
}

// ListPageForRemoval is ListPage with storage.KeyRange.FillsCache for the copies of query.Blobs.
func (d *Device) ListPageForRemoval(partition ring.PartitionID, query Query, cursor []byte) (*InventoryPage, error) {
	return d.listPage(partition, query, cursor, true)
}

func (d *Device) listPage(partition ring.PartitionID, query Query, cursor []byte, fillsCache bool) (*InventoryPage, error) {
	page, totalSize := &InventoryPage{Incarnation: d.Incarnation}, 0
	addCopy := func(info CopyInfo) bool {
		if len(page.Copies) == maxPageLength || query.Verify && totalSize >= maxVerifiedSize {
			page.NextCursor = makeCursor(&info)
			return false
		}
		if page.Copies == nil {
			page.Copies = make([]CopyInfo, 0, len(query.Blobs))
		}
		page.Copies, totalSize = append(page.Copies, info), totalSize+int(info.StoredSize)
		return true
	}
	ranges := make([]storage.KeyRange, 0, len(query.Blobs))
	if len(query.Blobs) == 0 {
		ranges = append(ranges, makeOwnerRange(partition, query.Lower, query.Upper))
	}
	for _, name := range query.Blobs {
		// No extent number starts with the byte 0xff.
		upper := append(append(makeOwnerPrefix(partition, name.Owner), name.ID[:]...), 0xff)
		ranges = append(ranges, storage.KeyRange{Lower: upper[:len(upper)-1], Upper: upper, FillsCache: fillsCache})
	}
	cursorKey := append(makeOwnerPrefix(partition, ""), cursor...)
	ranges = slices.DeleteFunc(ranges, func(keys storage.KeyRange) bool { return bytes.Compare(keys.Upper, cursorKey) <= 0 })
	if len(ranges) > 0 && bytes.Compare(ranges[0].Lower, cursorKey) < 0 {
		ranges[0].Lower = cursorKey
	}
	return page, d.scanKeys(ranges, addCopy)
}

// makeCursor returns the cursor of the page that starts with info.
func makeCursor(info *CopyInfo) []byte {
	return Address{Owner: info.Owner, CopyID: info.Header.CopyID()}.StorageKey()[partitionPrefixSize:]
}

// verifyPage sets IsCorrupt from a complete read of each selected copy, and omits those removed meanwhile. It shortens the
// page if the disk is slow or busy with clients.
func (s *Server) verifyPage(device *Device, request *inventoryRequest, page *InventoryPage) error {
	copies, deadline := page.Copies, s.environment.Runtime.Now().Add(maxVerifyDuration)
	page.Copies = copies[:0]
	priority := s.selectPriority(false)
	if request.IsBackground {
		priority = s.selectBackgroundPriority(true)
	}
	verifier := device.NewVerifier(priority)
	defer verifier.Close()
	for index, info := range copies {
		if fragmentSet(request.Query.UnverifiedFragments).contains(int(info.Header.Fragment)) {
			page.Copies = append(page.Copies, info)
			continue
		}
		if index > 0 && s.environment.Runtime.Now().After(deadline) {
			page.NextCursor = makeCursor(&info)
			break
		}
		address := Address{Partition: request.Route.Partition, Owner: info.Owner, CopyID: info.Header.CopyID()}
		page.verificationCost += estimateVerificationCost(&info)
		switch err := verifier.VerifyCopy(address); {
		case err == nil || rpc.GetCode(err) == rpc.CodeCorrupt:
			info.IsCorrupt = err != nil
			page.Copies = append(page.Copies, info)
		case rpc.GetCode(err) != rpc.CodeNotFound:
			return err
		}
	}
	// The page is valid also if a full device keeps its findings only in memory for now.
	_ = device.SaveQuarantine(s.environment.Runtime)
	return nil
}

// ListPartitions returns, in ascending order, the partitions of which the device holds a copy.
func (d *Device) ListPartitions() (partitions []ring.PartitionID, err error) {
	end := makeOwnerPrefix(ring.MakePartitionID(ring.PolicyCount, 0), "")
	for next, found := ring.PartitionID(0), true; found && err == nil; {
		found = false
		err = d.Store.ScanBlobs([]storage.KeyRange{{Lower: makeOwnerPrefix(next, ""), Upper: end}}, func(key, _ []byte, _ int) bool {
			partition := parseStorageKey(key).Partition
			partitions, next, found = append(partitions, partition), partition+1, true
			return false
		})
	}
	return partitions, err
}
