package register

import (
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// The updates of a batch share the rounds of applyUpdates and nothing else: each is checked, evaluated and answered by itself.

// keyUpdates holds the updates of one key, whose lock the owner of the value holds.
type keyUpdates struct {
	key     catalog.Key
	updates []*queuedUpdate
}

func (s *Server) handleUpdateBatch(caller rpc.Peer, request *updateBatchRequest, respond func(*updateBatchReply, error)) {
	if err := request.validate(); err != nil {
		respond(nil, err)
		return
	}
	c, err := s.findCoordinator(caller, request.Updates[0].Route)
	if err != nil {
		respond(nil, err)
		return
	}
	reply := &updateBatchReply{Outcomes: make([]updateOutcome, len(request.Updates))}
	var answeredCount atomic.Int32
	var groups []keyUpdates
	groupIndexes := make(map[catalog.Key]int, len(request.Updates))
	for index := range request.Updates {
		answer := func(answered *updateReply, err error) {
			if err != nil {
				reply.Outcomes[index].Error = rpc.ToError(err)
			} else {
				reply.Outcomes[index].Reply = *answered
			}
			if int(answeredCount.Add(1)) == len(reply.Outcomes) {
				respond(reply, nil)
			}
		}
		update, err := c.admitUpdate(caller, &request.Updates[index], answer)
		if err != nil {
			answer(nil, err)
			continue
		}
		groupIndex, found := groupIndexes[update.Key]
		if !found {
			groupIndex, groups = len(groups), append(groups, keyUpdates{key: update.Key})
			groupIndexes[update.Key] = groupIndex
		}
		groups[groupIndex].updates = append(groups[groupIndex].updates, update)
	}
	s.environment.Runtime.Go(func() { c.applyBatch(groups) })
}

// validate requires one bucket, because the access checks of a shared round apply to all of its keys.
func (r *updateBatchRequest) validate() error {
	if len(r.Updates) < 1 || len(r.Updates) > MaxBatchedWrites {
		return rpc.Errorf(rpc.CodeInvalid, "update_count=%d is outside [1, %d]", len(r.Updates), MaxBatchedWrites)
	}
	first := &r.Updates[0]
	for index := range r.Updates {
		switch update := &r.Updates[index]; {
		case update.Key.Kind() == catalog.KindInvalid || update.Key.Kind() == catalog.KindIndex:
			return rpc.Errorf(rpc.CodeInvalid, "the update at index=%d has no key of a bucket", index)
		case update.Route != first.Route || update.Key.Bucket() != first.Key.Bucket():
			return rpc.Errorf(rpc.CodeInvalid, "the update at index=%d has another route or bucket than the first", index)
		case update.Origin != nil || update.Inline != nil || len(update.Receipts) > 0:
			return rpc.Errorf(rpc.CodeInvalid, "the update at index=%d has a blob", index)
		}
	}
	return nil
}

// applyBatch waits for no lock. The updates of a busy key join its queue, so that they delay no other key.
func (c *coordinator) applyBatch(groups []keyUpdates) {
	locked, states := groups[:0], make([]*keyState, 0, len(groups))
	var busy []*queuedUpdate
	c.mutex.Lock()
	for _, group := range groups {
		if c.keys[group.key] != nil || len(group.updates) > maxSharedUpdates {
			busy = append(busy, group.updates...)
			continue
		}
		state := c.retainKeyLocked(group.key)
		// No other task knows the new state, so this does not block.
		state.lock.Acquire(1, time.Time{})
		locked, states = append(locked, group), append(states, state)
	}
	c.mutex.Unlock()
	for _, update := range busy {
		c.requeueUpdate(update)
	}
	if len(locked) > 0 {
		c.applyUpdates(locked...)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, state := range states {
		state.lock.Release(1)
		c.releaseKeyLocked(locked[index].key, state)
	}
}
