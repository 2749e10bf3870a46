package register

import (
	"slices"
	"sync"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
)

// A record remembers a write so that a retry does not apply it again. Once Commit has returned, no retry
// can follow, and every earlier attempt names a lower ballot. The gateway therefore acknowledges the write
// in its next update to the coordinator's node, which drops it from the history of a popular key. A lost
// acknowledgment only keeps the entry until it expires.

const (
	// shortHistoryLength is the length up to which a coordinator asks for no acknowledgment. A write that
	// stays in the history lets its blob be collected without an update of the fence.
	shortHistoryLength = 4
	// maxUnsentAcknowledgments applies to each node at a gateway.
	maxUnsentAcknowledgments = 1024
	// acknowledgmentGenerationSize is the least number of recent acknowledgments that a node remembers.
	acknowledgmentGenerationSize = 24 << 10
)

// acknowledgmentSet holds the latest acknowledgments that the coordinators of a node have received.
type acknowledgmentSet struct {
	mutex             sync.Mutex
	current, previous map[blob.ID]struct{}
}

func (s *acknowledgmentSet) addWrites(ids []blob.ID) {
	if len(ids) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if s.current == nil || len(s.current) == acknowledgmentGenerationSize {
			s.current, s.previous = map[blob.ID]struct{}{}, s.current
		}
		s.current[id] = struct{}{}
	}
}

// trimHistory removes the acknowledged writes from history, and forgets them.
func (s *acknowledgmentSet) trimHistory(history *History) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	history.Writes = slices.DeleteFunc(history.Writes, func(write AppliedWrite) bool {
		previousCount := len(s.current) + len(s.previous)
		delete(s.current, write.ID)
		delete(s.previous, write.ID)
		if len(s.current)+len(s.previous) == previousCount {
			return false
		}
		history.AcknowledgedThrough = version.Max(history.AcknowledgedThrough, write.Version)
		return true
	})
}

func (c *Client) queueAcknowledgment(coordinator ring.DeviceID, id blob.ID) {
	node := c.getKnownNode(coordinator)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if len(node.acknowledgments) < maxUnsentAcknowledgments {
		node.acknowledgments = append(node.acknowledgments, id)
	}
}

func (c *Client) takeAcknowledgments(coordinator ring.DeviceID) []blob.ID {
	node := c.getKnownNode(coordinator)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	unsent := node.acknowledgments
	node.acknowledgments = nil
	return unsent
}
