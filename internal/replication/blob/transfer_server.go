package blob

import (
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/cpuload"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// These limits let a slow disk answer within readCopiesTimeout.
const (
	// maxReadCopiesDuration ends the reads of one request early.
	maxReadCopiesDuration = time.Second
	// maxReadCopiesCount bounds the requests of one priority that wait for the scheduler of a device.
	maxReadCopiesCount = 8
	// maxBacklogPageCount bounds the inventories and puts of repair at a slow device. Each holds a page, and every daemon sends them.
	maxBacklogPageCount = 64
)

// selectPriority bypasses the scheduler of an idle node, which would take the commits of the moves for those of clients.
func (s *Server) selectPriority(isUrgent bool) storage.Priority {
	if s.IsNodeIdle() {
		return storage.PriorityClient
	}
	return selectRepairPriority(isUrgent)
}

// countCopyRead increments copyReadCounts, also if it fails.
func (d *Device) countCopyRead(priority storage.Priority, maxCount int32) error {
	if d.copyReadCounts[priority].Add(1) > maxCount {
		return rpc.Errorf(rpc.CodeOverloaded, "device=%d already serves request_count=%d reads of repair", d.ID, maxCount)
	}
	return nil
}

// countPageRequest increments pageRequestCount, also if it fails.
func (d *Device) countPageRequest() error {
	if d.pageRequestCount.Add(1) > maxBacklogPageCount && d.Store.Status().HasReadBacklog {
		return rpc.Errorf(rpc.CodeOverloaded, "device=%d is slow, and already serves request_count=%d pages of copies", d.ID, maxBacklogPageCount)
	}
	return nil
}

// handleReadCopies omits each copy that is absent, corrupt or of another size.
func (s *Server) handleReadCopies(caller rpc.Peer, request *readCopiesRequest) (*readCopiesReply, error) {
	m, partition := s.environment.LearnFromRoute(caller, request.Route), request.Route.Partition
	device, err := s.findDevice(m, request.Route, request.IsUnlisted)
	if err != nil {
		return nil, err
	}
	totalSize, keys := 0, make([][]byte, len(request.Copies))
	for index, name := range request.Copies {
		if err := checkOwner(m, request.Route, name.Owner); err != nil {
			return nil, err
		}
		totalSize += int(name.StoredSize) + int(name.PlainCopySize)
		keys[index] = Address{Partition: partition, Owner: name.Owner, CopyID: name.getCopyID()}.StorageKey()
	}
	if totalSize > maxTransferSize {
		return nil, rpc.Errorf(rpc.CodeInvalid, "read of total_size=%d exceeds the limit of %d bytes", totalSize, maxTransferSize)
	}
	priority := s.selectPriority(request.IsUrgent)
	if priority != storage.PriorityClient {
		defer device.copyReadCounts[priority].Add(-1)
		if err := device.countCopyRead(priority, maxReadCopiesCount); err != nil {
			return nil, err
		}
	}
	cpuload.RecordRepairItems(len(request.Copies))
	reply := &readCopiesReply{IsRead: make([]bool, 0, len(request.Copies)), Payload: rpc.Payload{Owner: buffer.Get(totalSize)}}
	view := storage.LocateBlobs(device.Store, priority, keys)
	offset, deadline := 0, s.environment.Runtime.Now().Add(maxReadCopiesDuration)
	for index := 0; index < len(request.Copies) && (index == 0 || s.environment.Runtime.Now().Before(deadline)); index++ {
		name := &request.Copies[index]
		if name.PlainCopySize > 0 {
			data := reply.Owner.Data[offset:][:int(name.StoredSize)+int(name.PlainCopySize)]
			if readWithPlainCopy(view, partition.Policy(), keys[index], data) {
				reply.IsRead, reply.PlainCopyIndexes = append(reply.IsRead, true), append(reply.PlainCopyIndexes, uint16(index))
				offset += len(data)
				continue
			}
		}
		var data []byte
		_, err := device.readBlocks(view, partition.Policy(), keys[index], 0, func(size int) []byte {
			if size == int(name.StoredSize) {
				data = reply.Owner.Data[offset : offset+size]
			}
			return data
		})
		if err != nil {
			data = nil
		}
		reply.IsRead, offset = append(reply.IsRead, data != nil), offset+len(data)
	}
	reply.Data = reply.Owner.Data[:offset]
	return reply, nil
}

func (n *copyName) getCopyID() CopyID {
	return CopyID{Blob: n.Blob, Extent: n.Extent, Fragment: n.Fragment}
}

func (s *Server) handlePutCopies(caller rpc.Peer, request *putCopiesRequest) (*putReply, error) {
	m, partition := s.environment.LearnFromRoute(caller, request.Route), request.Route.Partition
	device, err := s.findDevice(m, request.Route, false)
	if err != nil {
		return nil, err
	}
	defer device.pageRequestCount.Add(-1)
	if err := device.countPageRequest(); err != nil {
		return nil, err
	}
	cpuload.RecordRepairItems(len(request.Copies))
	batch, remaining := device.beginCopies(s.selectPriority(request.IsUrgent)), request.Data
	for index := range request.Copies {
		owned := &request.Copies[index]
		if err := checkOwner(m, request.Route, owned.Owner); err != nil {
			return nil, err
		}
		size := owned.Header.makeLayout(partition.Policy()).storedSize()
		if owned.HasPlainCopy {
			size += getPlainCopySize(partition.Policy(), &owned.Header)
		}
		size = min(size, len(remaining))
		if _, err := batch.preparePayload(partition, owned.Owner, &owned.Header, remaining[:size:size]); err != nil {
			return nil, err
		}
		remaining = remaining[size:]
	}
	var commitErr error
	committed := s.environment.Runtime.NewSignal()
	batch.commitCopies(func(_ *putReply, err error) { commitErr = err; committed.Notify() })
	committed.Wait(time.Time{})
	for index := 0; commitErr == nil && index < len(request.Copies); index++ {
		owned := &request.Copies[index]
		device.recordIntactCopy(Address{Partition: partition, Owner: owned.Owner, CopyID: owned.Header.CopyID()})
	}
	return &putReply{Incarnation: device.Incarnation}, commitErr
}
