package raftstore

import "fmt"

const (
	dataLossKey = "ringstore/has_lost_data"
	groupKey    = "ringstore/group_id"
)

func makeAppliedIndexKey(controllerID uint32) string {
	return fmt.Sprintf("ringstore/applied_index/%d", controllerID)
}

// GroupID returns the identity of the controller's Raft group, or 0 if it has none.
func (s *Store) GroupID() uint64 { return s.getCounter(groupKey) }

// JoinGroup has no effect on a controller that has a group.
func (s *Store) JoinGroup(id uint64) error {
	if s.GroupID() != 0 {
		return nil
	}
	return s.SetUint64([]byte(groupKey), id)
}

// HasLostData reports whether the directory was empty, old or corrupt, and has not caught up since.
func (s *Store) HasLostData() bool { return s.getCounter(dataLossKey) != 0 }

// MarkDataLoss durably makes HasLostData true.
func (s *Store) MarkDataLoss() error { return s.SetUint64([]byte(dataLossKey), 1) }

// ClearDataLoss durably makes HasLostData false.
func (s *Store) ClearDataLoss() error { return s.SetUint64([]byte(dataLossKey), 0) }

// PeerAppliedIndex returns the highest log index that another controller has reported as applied.
func (s *Store) PeerAppliedIndex(controllerID uint32) uint64 {
	return s.getRaisedCounter(makeAppliedIndexKey(controllerID))
}

// RaisePeerAppliedIndex makes PeerAppliedIndex at least index. That is durable after the next write to the log.
func (s *Store) RaisePeerAppliedIndex(controllerID uint32, index uint64) {
	s.raiseCounter(makeAppliedIndexKey(controllerID), index)
}

// SyncPeerAppliedIndexes makes every PeerAppliedIndex durable.
func (s *Store) SyncPeerAppliedIndexes() error { return s.appendFrames() }
