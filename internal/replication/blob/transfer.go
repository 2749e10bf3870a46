package blob

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

const (
	// After readCopiesTimeout, hedged reads of single copies replace the request. It leaves time for the pauses of a busy disk.
	readCopiesTimeout = 5 * time.Second
	// busySourceTimeout bounds the repetitions of a request that a device refuses as overloaded.
	busySourceTimeout = time.Minute
	// slowSourceDuration is the time for which repairs avoid a device that has delayed a read.
	slowSourceDuration = 30 * time.Second
)

// slowSources holds the devices that have recently delayed a read of copies. The zero value is ready for use.
type slowSources struct {
	mutex     sync.Mutex
	expiresAt map[ring.DeviceID]time.Time
}

func (s *slowSources) addDevice(device ring.DeviceID, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.expiresAt == nil {
		s.expiresAt = map[ring.DeviceID]time.Time{}
	}
	s.expiresAt[device] = now.Add(slowSourceDuration)
}

func (s *slowSources) listDevices(now time.Time) ring.List {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.expiresAt, func(_ ring.DeviceID, expiresAt time.Time) bool { return now.After(expiresAt) })
	return slices.Sorted(maps.Keys(s.expiresAt))
}

// transfer is the read or the put of one copy.
type transfer struct {
	*extentRepair
	fragment uint8
}

// deviceTransfers is one request.
type deviceTransfers struct {
	device    ring.DeviceID
	transfers []transfer
	size      int
	// isUrgent means that some extent has no margin.
	isUrgent bool
}

// transferPlan groups transfers by device.
type transferPlan []deviceTransfers

func (p *transferPlan) addTransfer(device ring.DeviceID, added transfer) {
	size := added.getStoredSize() + added.getPlainCopySize()
	index := slices.IndexFunc(*p, func(request deviceTransfers) bool {
		return request.device == device && len(request.transfers) < maxTransferCount && request.size+size <= maxTransferSize
	})
	if index < 0 {
		index, *p = len(*p), append(*p, deviceTransfers{device: device})
	}
	request := &(*p)[index]
	request.transfers, request.size = append(request.transfers, added), request.size+size
	request.isUrgent = request.isUrgent || added.margin <= 0
}

// readCopies adds the copies that arrive intact to their extents. It ignores failures.
func (c *Client) readCopies(placement ring.Placement, plan transferPlan) {
	runtime := c.environment.Runtime
	sched.ForEach(runtime, len(plan), len(plan), func(index int) {
		for planned, attemptedCount := plan[index], -1; len(planned.transfers) > 0 && attemptedCount != 0; {
			startedAt := runtime.Now()
			attemptedCount = c.readPrefix(placement, &planned)
			planned.transfers = planned.transfers[attemptedCount:]
			if now := runtime.Now(); now.Sub(startedAt) >= maxReadCopiesDuration {
				c.slowSources.addDevice(planned.device, now)
				if attemptedCount == 0 {
					c.silentSources.addDevice(planned.device, now)
				}
			}
		}
	})
}

// readPrefix returns the number of the first transfers of planned that the device has attempted.
func (c *Client) readPrefix(placement ring.Placement, planned *deviceTransfers) (attemptedCount int) {
	request := &readCopiesRequest{
		Route: c.environment.Maps.Current().MakeRoute(placement, planned.device), Copies: make([]copyName, len(planned.transfers)),
		IsUnlisted: !isListed(placement, planned.device), IsUrgent: planned.isUrgent,
	}
	for index, t := range planned.transfers {
		request.Copies[index] = copyName{
			Owner: t.status.Owner, Blob: t.status.Ref.ID, Extent: uint32(t.extent), Fragment: t.fragment, StoredSize: uint32(t.getStoredSize()),
			PlainCopySize: uint32(t.getPlainCopySize()),
		}
	}
	reply, err := c.callReadCopies(request)
	if err != nil {
		return 0
	}
	defer reply.Owner.Release()
	remaining, attemptedCount := reply.Data, min(len(planned.transfers), len(reply.IsRead))
	for index, t := range planned.transfers[:attemptedCount] {
		if !reply.IsRead[index] {
			continue
		}
		size := min(t.getStoredSize(), len(remaining))
		if t.status.Ref.Format.verifyBlocks(request.Copies[index].getCopyID(), remaining[:size], 0, t.getStoredSize()) == nil {
			reply.Owner.Retain()
			t.copies[t.fragment] = rpc.Payload{Data: remaining[:size:size], Owner: reply.Owner}
		}
		remaining = remaining[size:]
		if _, hasPlainCopy := slices.BinarySearch(reply.PlainCopyIndexes, uint16(index)); hasPlainCopy {
			header, plain := t.status.Extents[t.extent].header, remaining[:min(t.getPlainCopySize(), len(remaining))]
			if verifyPlainCopy(t.status.getPolicy(), header, plain) == nil {
				t.copies.addPlainCopy(header, plain)
			}
			remaining = remaining[len(plain):]
		}
	}
	return attemptedCount
}

// callReadCopies repeats a request that a busy device refuses, because single reads would only lengthen its queue.
func (c *Client) callReadCopies(request *readCopiesRequest) (*readCopiesReply, error) {
	runtime := c.environment.Runtime
	for retryCount, deadline := 0, runtime.Now().Add(busySourceTimeout); ; retryCount++ {
		reply, err := quorum.CallDevice(c.environment, readCopiesMethod, request.Route, request, runtime.Now().Add(readCopiesTimeout))
		if rpc.GetCode(err) != rpc.CodeOverloaded || !retryBackoff.SleepBefore(runtime, retryCount, deadline) {
			return reply, err
		}
	}
}

// putCopies returns the incarnation of the device that has stored all copies of planned.
func (c *Client) putCopies(placement ring.Placement, planned *deviceTransfers) (catalog.Incarnation, error) {
	request := &putCopiesRequest{
		Route: c.environment.Maps.Current().MakeRoute(placement, planned.device), Copies: make([]ownedHeader, len(planned.transfers)),
		IsUrgent: planned.isUrgent,
	}
	for index, t := range planned.transfers {
		request.Copies[index] = ownedHeader{Owner: t.status.Owner, Header: *t.status.Extents[t.extent].header}
		request.Copies[index].Header.Fragment = t.fragment
		request.Copies[index].HasPlainCopy = t.getPlainCopySize() > 0 && dataFragments&^t.copies.collectFragments() == 0
	}
	if first := planned.transfers[0]; len(planned.transfers) == 1 && !request.Copies[0].HasPlainCopy {
		request.Payload = first.copies[first.fragment]
	} else {
		request.Owner = buffer.Get(planned.size)
		defer request.Owner.Release()
		request.Data = request.Owner.Data[:0]
		for index, t := range planned.transfers {
			request.Data = append(request.Data, t.copies[t.fragment].Data...)
			if request.Copies[index].HasPlainCopy {
				request.Data = t.copies.appendPlainCopy(request.Data)
			}
		}
	}
	reply, err := quorum.CallDeviceUntilDown(c.environment, putCopiesMethod, request.Route, request, c.makeExtentDeadline())
	if err != nil {
		return 0, fmt.Errorf("put copy_count=%d, from blob=%x, on device=%d: %w",
			len(request.Copies), request.Copies[0].Header.ID, planned.device, err)
	}
	return reply.Incarnation, nil
}
