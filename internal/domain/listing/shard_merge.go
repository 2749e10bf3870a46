package listing

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// A shard that deletes have emptied retires, and its predecessor then absorbs its range and drops it.

// isEmptiedLocked reports whether the shard is published and has no live entry and no hint.
func (s *shard) isEmptiedLocked() bool {
	return s.failure == nil && s.key.id != rootShard && s.split.isPublished && len(s.hints.byName) == 0 &&
		s.directory.entryCount == 0 && s.memtable.TombstoneCount == s.memtable.Items.Len()
}

// checkRetiredLocked has the callers of a retired shard wait for the merge, and then forget the shard.
func (s *shard) checkRetiredLocked() error {
	switch {
	case !s.header.IsRetired:
		return nil
	case s.split.hasNoPredecessor:
		return rpc.Errorf(rpc.CodeCorrupt, "%v has been merged into its predecessor", s.key)
	}
	return rpc.Errorf(rpc.CodeOverloaded, "%v is being merged into its predecessor", s.key)
}

// isSettled reports whether no split or merge of the shard is unfinished.
func (h *header) isSettled() bool {
	return h.Target == boundary{} && h.Absorbed == boundary{} && !h.IsNextUnmapped && !h.hasMovedEntries() && !h.IsRetiring && !h.IsRetired
}

// mergeRange retires the shard only once its predecessor can absorb it, because requests wait from then on.
func (s *shard) mergeRange() error {
	for failureCount := 0; s.getFailure() == nil; failureCount++ {
		s.mutex.Lock()
		owned, isEmptied := s.header, s.isEmptiedLocked()
		s.mutex.Unlock()
		if !owned.IsRetired && (!isEmptied || !owned.isSettled()) {
			return nil
		}
		reply, err := s.callPredecessor(owned)
		switch {
		case err != nil:
		case reply.Next != boundary{owned.Lower, s.key.id}:
			s.mutex.Lock()
			s.split.hasNoPredecessor = true
			s.mutex.Unlock()
			return nil
		case reply.IsSettled && !owned.IsRetired:
			failureCount, err = 0, s.retireRange()
		default:
			s.ended.Wait(s.runtime, s.server.makeDeadline(retryBackoff.DrawDelay(s.runtime, failureCount)))
			err = s.confirmBallot()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retireRange does nothing if the shard has received an entry or absorbed its own successor meanwhile.
func (s *shard) retireRange() error {
	if err := s.updateHeader(func(h *header) { h.IsRetiring = h.isSettled() }, nil); err != nil {
		return err
	}
	s.mutex.Lock()
	isEmptied := s.isEmptiedLocked()
	s.feed.isAccepting = false
	s.mutex.Unlock()
	defer s.resumeAccepting()
	return s.updateHeader(func(h *header) { h.IsRetiring, h.IsRetired = false, h.IsRetiring && isEmptied }, nil)
}

// callPredecessor sends the range of owned to the shard that owns the names just below it.
func (s *shard) callPredecessor(owned header) (*absorbReply, error) {
	t := s.server.client.startTraversal(s.key.bucket)
	for {
		known := t.getShardMap(t.bucket)
		index := known.findIndex(owned.Lower)
		if known[index].Name == owned.Lower {
			index--
		}
		reply, err := callShard(t.caller, absorbMethod, shardKey{t.bucket, known[index].Shard}, t.deadline,
			func(_ *catalog.Map, address shardAddress) (*absorbRequest, error) {
				return &absorbRequest{address, boundary{owned.Lower, s.key.id}, owned.Next, owned.IsRetired}, s.getFailure()
			})
		switch {
		case err == nil && reply.Next.Name < owned.Lower:
			t.learnBoundary(reply.Next)
		case !t.forgetDroppedShard(known[index].Shard, err):
			return reply, err
		}
	}
}

func (s *Server) handleAbsorb(peer rpc.Peer, request *absorbRequest) (*absorbReply, error) {
	if request.Next.Name <= request.Successor.Name {
		return nil, rpc.Errorf(rpc.CodeInvalid, "next=%q is not above successor=%q", request.Next.Name, request.Successor.Name)
	}
	target, err := s.openShard(peer, request.Address, catalog.Access{})
	if err == nil {
		err = target.readConfirmed("", "", func(*snapshot) (string, error) { return "", nil })
	}
	if err == nil && request.IsRetired {
		err = target.absorbRange(request.Successor, request.Next)
	}
	if err != nil {
		return nil, err
	}
	owned := target.getHeader()
	return &absorbReply{owned.Next, owned.isSettled()}, nil
}

// absorbRange extends the range to next, if the shard is settled and successor follows it. The
// tombstones of successor are lost, so no earlier observation remains valid.
func (s *shard) absorbRange(successor, next boundary) error {
	return s.updateHeader(func(h *header) {
		if h.Next == successor && h.isSettled() {
			h.Next, h.Absorbed, h.Compacted.MinObserved = next, successor, s.observeVersion().Next()
		}
	}, func() {
		if s.header.Absorbed == successor {
			s.feed.minObserved, s.feed.dropped = s.header.Compacted.MinObserved, nil
		}
	})
}

// dropAbsorbed erases the boundary and the records of the former successor.
func (s *shard) dropAbsorbed() error {
	absorbed := s.getHeader().Absorbed
	if err := s.server.sendBoundary(removeBoundaryMethod, s.key.bucket, absorbed); err != nil {
		return err
	}
	if err := s.server.dropShard(shardKey{s.key.bucket, absorbed.Shard}); err != nil {
		return err
	}
	return s.updateHeader(func(h *header) { h.Absorbed = boundary{} }, nil)
}
