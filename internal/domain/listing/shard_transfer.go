package listing

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A commit during a move needs a quorum of the old devices, which may have no space. A departing primary whose flush fails therefore
// transfers its updates to the memory of a primary of the target list, from which a handover collects them after the move.
// The sender keeps them too, because an abort of the move may remove the receiver.

// flushOrTransfer succeeds once the move of route cannot remove the only copy of the updates of session.
func (s *Server) flushOrTransfer(session *shard, route catalog.Route, flushDeadline, transferDeadline time.Time) error {
	err := session.flushUpdates(flushDeadline)
	m := s.Maps.Current()
	placement, _ := m.FindPlacement(route.Partition)
	if err == nil || placement.Epoch != route.Epoch {
		return err
	}
	// The flush may have started a later session, which has taken the updates.
	latest, updates := s.closeLatestSession(session.key)
	if latest == nil {
		return err
	}
	for _, device := range placement.Target()[:ring.Hot.QuorumSize()] {
		if !s.IsReachable(m, device) {
			continue
		}
		err = s.sendUpdates(shardAddress{m.MakeRoute(placement, device), session.key.bucket, session.key.id}, updates, transferDeadline)
		if err == nil {
			latest.mutex.Lock()
			defer latest.mutex.Unlock()
			latest.feed.transferredEpoch = route.Epoch
			return nil
		}
	}
	return err
}

func (s *shard) isTransferred(epoch ring.Epoch) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.feed.transferredEpoch == epoch
}

// closeLatestSession returns the ended session of key with its uncommitted updates, or nil.
func (s *Server) closeLatestSession(key shardKey) (*shard, []update) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	element := s.shards[key]
	if element == nil {
		return nil, nil
	}
	session := element.Value.(*shard)
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.closeLocked(makeTransferError(key))
	return session, session.getUnappliedLocked()
}

func makeTransferError(key shardKey) error {
	return rpc.Errorf(rpc.CodeOverloaded, "the updates of %v move to another primary", key)
}

func (s *Server) sendUpdates(address shardAddress, updates []update, deadline time.Time) (err error) {
	for len(updates) > 0 && err == nil {
		count := countUpdateBatch(updates)
		_, err = callPrimary(s, transferMethod, address.Route, &transferRequest{Address: address, Updates: updates[:count]}, deadline)
		updates = updates[count:]
	}
	return err
}

// handleTransfer adds the updates to an ended session. The next session of this node takes them over, as does any handover.
func (s *Server) handleTransfer(peer rpc.Peer, request *transferRequest) (*rpc.Empty, error) {
	route, key := request.Address.Route, request.Address.shardKey()
	if err := s.LearnFromRoute(peer, route).CheckKey(route, key.makeHeaderKey(), catalog.Access{}); err != nil {
		return nil, err
	}
	if err := validateUpdates(request.Updates); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Drain lists the sessions under s.mutex after it has set isDraining.
	if s.isClosed || s.isDraining.Load() || s.lockedShards[key] {
		return nil, makeBusyError(key)
	}
	if s.shards[key] == nil {
		store := shardStore{runtime: s.Runtime, key: key, partition: route.Partition}
		s.shards[key] = s.recentShards.PushFront(makeEndedSession(s, store))
	}
	s.shards[key].Value.(*shard).addTransferredUpdates(request.Updates)
	return &rpc.Empty{}, nil
}

// makeEndedSession returns a session below every ballot. Its store has no coordinator.
func makeEndedSession(server *Server, store shardStore) *shard {
	s := &shard{shardStore: store, server: server, wakeUp: store.runtime.NewSignal(), failure: makeTransferError(store.key)}
	s.memtable = table.MakeMemtable(0)
	s.usageReady.Set()
	s.ready.Set()
	s.ended.Set()
	return s
}

// addTransferredUpdates ends the session. It omits the updates that an earlier attempt has added.
func (s *shard) addTransferredUpdates(updates []update) {
	type updateKey struct {
		name, value string
		proposed    version.Version
	}
	isHeld := make(map[updateKey]bool, len(updates))
	for _, change := range updates {
		isHeld[updateKey{change.Name, string(change.Value), change.Proposed}] = false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked(makeTransferError(s.key))
	for _, change := range s.feed.unapplied {
		key := updateKey{change.Name, string(change.Value), change.Proposed}
		if _, isSent := isHeld[key]; isSent {
			isHeld[key] = true
		}
	}
	for _, change := range updates {
		if !isHeld[updateKey{change.Name, string(change.Value), change.Proposed}] {
			change.Value = slices.Clone(change.Value)
			s.feed.unapplied = append(s.feed.unapplied, change)
		}
	}
	s.feed.isHandedOver, s.feed.unappliedExpiresAt = false, s.server.makeDeadline(handoverRetention)
	s.scheduleTasksLocked()
}
