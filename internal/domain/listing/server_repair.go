package listing

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// runExclusively runs action while the shard of store has no session, and its local replica is complete.
func (s *Server) runExclusively(store shardStore, action func() error) error {
	s.mutex.Lock()
	isLocked := s.lockedShards[store.key]
	s.lockedShards[store.key] = true
	s.mutex.Unlock()
	if isLocked {
		return makeBusyError(store.key)
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.lockedShards, store.key)
	}()
	if session := s.findSession(store.key); session != nil {
		session.closeWithError(makeBusyError(store.key))
		if !session.stopped.Wait(s.Runtime, s.makeDeadline(attemptTimeout)) {
			return makeBusyError(store.key)
		}
	}
	if err := store.waitForReplica(); err != nil {
		return err
	}
	return action()
}

func (s *Server) handleDrop(peer rpc.Peer, request *shardRequest) (*rpc.Empty, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	if store.key.id == rootShard {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v is a root shard and cannot be dropped", store.key)
	}
	return &rpc.Empty{}, s.runExclusively(store, func() error {
		// After this tombstone no session loads and no delayed request creates the shard.
		headerKey := store.key.makeHeaderKey()
		if err := store.modifyKeys([]catalog.Key{headerKey}, func(int, *register.Record) *register.State {
			return &register.State{IsTombstone: true}
		}); err != nil {
			return err
		}
		return store.erasePrefix(headerKey.Owner())
	})
}

// handleRepair gives a shard the header of the request if it has none, and discards its entries if
// one of its records is unreadable.
func (s *Server) handleRepair(peer rpc.Peer, request *repairRequest) (*repairReply, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	reply := &repairReply{}
	return reply, s.runExclusively(store, func() (err error) {
		if reply.WasMissing, err = store.putIfAbsent(store.key.makeHeaderKey(), &request.Header); err != nil {
			return err
		}
		if reply.Header, err = store.invalidateObservations(); err != nil {
			return err
		}
		if err = store.verifyRecords(reply.Header.Compacted); rpc.GetCode(err) == rpc.CodeCorrupt {
			reply.Header, err = store.discardEntries()
		}
		return err
	})
}

// invalidateObservations makes the shard refuse every entry that was read before the call, and returns its header. Such an entry may be
// that of a write which a partition rebuild has lost, and may arrive after the entries have been verified.
func (s shardStore) invalidateObservations() (header, error) {
	return s.modifyHeader(func(stored header) header {
		stored.Compacted.MinObserved = s.observeVersion().Next()
		return stored
	})
}

// discardEntries empties the shard, and returns its header. The next compaction erases the blocks.
func (s shardStore) discardEntries() (header, error) {
	emptied, err := s.modifyHeader(func(stored header) header {
		stored.Compacted = compactedState{LogStart: s.observeVersion(), MinObserved: s.observeVersion()}
		return stored
	})
	if err != nil {
		return header{}, err
	}
	return emptied, s.erasePrefix(s.key.makeKey(logTag, ""))
}

// verifyRecords decodes the log, the directory and the blocks of stored.
func (s shardStore) verifyRecords(stored compactedState) error {
	if _, _, err := s.replayLog(stored.LogStart); err != nil {
		return err
	}
	listed, err := s.readDirectory(stored)
	var reader table.BlockReader
	var block []byte
	for index := 0; err == nil && listed.entryCount > 0 && index < len(listed.blocks); index++ {
		if block, err = s.readBlock(block, &listed.blocks[index]); err == nil {
			err = reader.Reset(block)
		}
		if err == nil {
			err = reader.SkipTo(table.EndOfNames)
		}
	}
	return err
}

// handleListShards returns the shards above request.Address.Shard that have a live record in the partition of the route.
func (s *Server) handleListShards(peer rpc.Peer, request *shardRequest) (*shardList, error) {
	address := request.Address
	coordinator, err := s.coordinators.FindLocalCoordinator(peer, address.Route)
	if err == nil {
		err = coordinator.Confirm(s.makeDeadline(attemptTimeout))
	}
	if err != nil {
		return nil, err
	}
	reply := &shardList{}
	_, upper := catalog.MakeIndexRange(address.Bucket)
	return reply, coordinator.Iterate(address.shardKey().makeHeaderKey().Owner().PrefixEnd(), upper,
		func(key catalog.Key, state *register.State) (catalog.Key, bool) {
			if state.IsTombstone {
				return "", true
			}
			id, _ := key.Shard()
			reply.Shards = append(reply.Shards, id)
			return key.Owner().PrefixEnd(), len(reply.Shards) < maxListLength
		})
}
