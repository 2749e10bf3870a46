package blob

import (
	"ringstore/internal/base/buffer"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// Server serves the blobs of the local devices.
type Server struct {
	// IsNodeIdle reports whether the node serves no client. It may be replaced before Register.
	IsNodeIdle func() bool

	environment catalog.Environment
	node        ring.NodeID
	devices     ring.DeviceTable[*Device]
}

// NewServer returns a Server that starts no task while it is idle. devices must not be empty.
func NewServer(environment catalog.Environment, devices []*Device) *Server {
	s := &Server{IsNodeIdle: func() bool { return false }, environment: environment}
	s.node = environment.Maps.Current().FindDevice(devices[0].ID).Node
	for _, device := range devices {
		s.AddDevice(device)
	}
	return s
}

// AddDevice makes s answer for device.
func (s *Server) AddDevice(device *Device) { s.devices.SetValue(device.ID, device) }

// RemoveDevice refuses further requests to a device.
func (s *Server) RemoveDevice(id ring.DeviceID) { s.devices.RemoveValue(id) }

// Register adds the handlers to mux.
func (s *Server) Register(mux *rpc.Mux) {
	putMethod.HandleAsync(mux, s.handlePut)
	readMethod.HandleAsync(mux, func(caller rpc.Peer, request *readRequest, respond func(*readReply, error)) {
		if storage.Priority(request.Priority) == storage.PriorityClient {
			respond(s.handleRead(caller, request))
		} else {
			s.environment.Runtime.Go(func() { respond(s.handleRead(caller, s.scheduleRead(request))) })
		}
	})
	cancelMethod.HandleAsync(mux, s.handleCancel)
	readCopiesMethod.Handle(mux, s.handleReadCopies)
	putCopiesMethod.Handle(mux, s.handlePutCopies)
	offerMethod.HandleAsync(mux, s.handleOffer)
	inventoryMethod.Handle(mux, s.handleInventory)
	noColdRingMethod.HandleAsync(mux, s.handleConfirmNoColdRing)
	corruptionMethod.Handle(mux, s.handleListCorruption)
}

// findDevice checks route. isUnlisted permits a device that the current placement does not list.
func (s *Server) findDevice(m *catalog.Map, route catalog.Route, isUnlisted bool) (*Device, error) {
	if placement, err := m.CheckRoute(route); err != nil && (!isUnlisted || placement.Current == nil || placement.Epoch != route.Epoch) {
		return nil, err
	}
	if device := s.devices.FindValue(route.Device); device != nil {
		return device, m.CheckIncarnation(route, device.Incarnation)
	}
	return nil, m.RefuseUnservedDevice(s.node, route.Device)
}

func checkOwner(m *catalog.Map, route catalog.Route, owner catalog.Key) error {
	if err := checkOwnerKind(owner); err != nil {
		return err
	}
	return m.CheckStoredKey(route, owner, catalog.Access{})
}

func (s *Server) findOwnerDevice(caller rpc.Peer, route catalog.Route, owner catalog.Key, isUnlisted bool) (*Device, error) {
	m := s.environment.LearnFromRoute(caller, route)
	device, err := s.findDevice(m, route, isUnlisted)
	if err != nil {
		return nil, err
	}
	return device, checkOwner(m, route, owner)
}

func (s *Server) handlePut(caller rpc.Peer, request *putRequest, respond func(*putReply, error)) {
	device, err := s.findOwnerDevice(caller, request.Route, request.Owner, false)
	request.UsesReserve = request.UsesReserve && caller.Role == rpc.RoleNode
	switch {
	case err != nil:
		respond(nil, err)
	case request.IsBulk() || request.IsBackground:
		// Store.PrepareBlobs blocks for a large copy, and in the background.
		s.environment.Runtime.Go(func() { s.storeCopy(device, request, respond) })
	default:
		s.storeCopy(device, request, respond)
	}
}

// checkFollowingBytes refuses an upload that would fill the device, and so fail other writes, before it fails itself.
func checkFollowingBytes(device *Device, followingBytes uint64) error {
	if followingBytes == 0 {
		return nil
	}
	if freeBytes := device.Store.Status().FreeBytes; followingBytes > freeBytes-freeBytes/8 {
		return rpc.Errorf(rpc.CodeNoSpace, "the rest of the upload needs over 7/8 of the free space of device=%d", device.ID)
	}
	return nil
}

func (s *Server) storeCopy(device *Device, request *putRequest, respond func(*putReply, error)) {
	extent := announcement{blob: request.Header.ID, followingBytes: request.FollowingBytes, receivedAt: s.environment.Runtime.Now()}
	if bucket := s.environment.Maps.Current().FindBucket(request.Owner.Bucket()); bucket != nil {
		extent.tenant = bucket.Tenant
	}
	if err := device.announced.admitExtent(device, extent); err != nil {
		respond(nil, err)
		return
	}
	batch := device.beginCopies(s.selectBackgroundPriority(request.IsBackground))
	plain, err := batch.preparePayload(request.Route.Partition, request.Owner, &request.Header, request.Data)
	if err == nil && len(plain) > 0 {
		err = device.addPlainCopy(request.Route.Partition.Policy(), &request.Header, plain)
	}
	if err != nil {
		respond(nil, err)
		return
	}
	batch.joinRun(&request.Header, request.FollowingBytes == 0)
	batch.batch.UsesReserve, batch.batch.FreesNoSpace = request.UsesReserve, request.UsesReserve
	batch.commitCopies(respond)
}

func (s *Server) handleRead(caller rpc.Peer, request *readRequest) (*readReply, error) {
	device, err := s.findOwnerDevice(caller, request.Route, request.Owner, request.IsUnlisted)
	if err != nil {
		return nil, err
	}
	if request.BlockCount == 0 || int(request.FirstBlock)+int(request.BlockCount) > maxBlockCount || request.Fragment >= maxCopyCount {
		return nil, rpc.Errorf(rpc.CodeInvalid, "invalid read: fragment=%d first_block=%d block_count=%d", request.Fragment,
			request.FirstBlock, request.BlockCount)
	}
	key := Address{request.Route.Partition, request.Owner, CopyID{request.Blob, request.Extent, request.Fragment}}.StorageKey()
	if storage.Priority(request.Priority) == storage.PriorityRepair {
		// These reads follow a timeout. Without a bound they would make every other request of repair time out too.
		defer device.copyReadCounts[storage.PriorityRepair].Add(-1)
		if err := device.countCopyRead(storage.PriorityRepair, 2*maxReadCopiesCount); err != nil {
			return nil, err
		}
	}
	view := storage.WithRequest(device.Store, s.makeStorageRequest(caller, request))
	reply, err := readCopy(device, view, key, request)
	if alternatives := fragmentSet(request.Alternatives) &^ (1 << request.Fragment); rpc.GetCode(err) == rpc.CodeNotFound &&
		alternatives != 0 {
		found, scanErr := device.findFragment(key, alternatives)
		if scanErr != nil {
			return nil, scanErr
		}
		if found {
			return readCopy(device, view, key, request)
		}
	}
	return reply, err
}

func readCopy(device *Device, view storage.Store, key []byte, request *readRequest) (*readReply, error) {
	reply := &readReply{Fragment: parseCopyID(key).Fragment}
	bytesPerBlock := request.Format.storedBlockSize()
	if request.WithHeader {
		bytesPerBlock = maxStoredBlockSize
	}
	header, err := device.readBlocks(view, request.Route.Partition.Policy(), key, int(request.FirstBlock)*bytesPerBlock,
		func(remainingSize int) []byte {
			reply.Owner = buffer.Get(min(remainingSize, int(request.BlockCount)*bytesPerBlock))
			reply.Data = reply.Owner.Data
			return reply.Data
		})
	if err != nil {
		reply.Owner.Release()
		if rpc.GetCode(err) == rpc.CodeCorrupt {
			return &readReply{Fragment: reply.Fragment, IsCorrupt: true}, nil
		}
		return nil, err
	}
	if request.WithHeader {
		reply.Header = new(header)
	}
	return reply, nil
}
