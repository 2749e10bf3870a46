package blob

import (
	"time"

	"ringstore/internal/storage"
)

// backgroundExtentTimeout is extentTimeout for a request that waits for the spare time of a disk.
const backgroundExtentTimeout = time.Minute

// NewBackgroundClient returns a Client whose streams and verifications use only the spare time of busy devices. It caches
// nothing, and does not hedge, because a late reply is the expected one.
func (c *Client) NewBackgroundClient() *Client {
	return &Client{LocalNode: c.LocalNode, environment: c.environment, priority: storage.PriorityMaintenance}
}

func (c *Client) isBackground() bool { return c.priority != storage.PriorityClient }

// selectBackgroundPriority bypasses the scheduler of an idle node, as selectPriority does.
func (s *Server) selectBackgroundPriority(isBackground bool) storage.Priority {
	if isBackground && !s.IsNodeIdle() {
		return storage.PriorityMaintenance
	}
	return storage.PriorityClient
}

// scheduleRead returns request, or a copy with the priority of a background Client. On a busy node that reads no whole
// run, for which a client would wait.
func (s *Server) scheduleRead(request *readRequest) *readRequest {
	if storage.Priority(request.Priority) != storage.PriorityMaintenance {
		return request
	}
	scheduled, priority := *request, s.selectBackgroundPriority(true)
	scheduled.Priority, scheduled.IsSequential = uint8(priority), request.IsSequential && priority == storage.PriorityClient
	return &scheduled
}
