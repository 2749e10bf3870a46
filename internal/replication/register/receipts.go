package register

import (
	"slices"
	"time"

	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// The update of a cold write may precede the last receipts of its blob. Its change counts as confirmed only once the
// gateway has reported those.

const (
	// receiptsTimeout is how long a coordinator awaits the report, and maxAwaitedCount for how many writes.
	receiptsTimeout = 5 * time.Second
	maxAwaitedCount = 1024
)

// awaitedWrite is a chosen write whose receipts have not shown every copy yet.
type awaitedWrite struct {
	id blob.ID
	// sequence is that of the change that depends on the receipts: the write, or a later one that has replaced its record.
	sequence uint64
	deadline time.Time
}

// ReportReceipts implements Records.
func (c *Client) ReportReceipts(write Write, receipts blob.Receipts) {
	m := c.environment.Maps.Current()
	placement, err := m.Locate(write.Key)
	if err != nil || !showsEveryCopy(m, placement, receipts) {
		return
	}
	known := c.getKnownBallot(placement.Partition)
	known.mutex.Lock()
	device := known.ballot.Device
	known.mutex.Unlock()
	if device == 0 {
		return
	}
	request := &receiptsRequest{Route: m.MakeRoute(placement, device), ID: write.ID, Receipts: receipts}
	// After a failure the daemon surveys the blob.
	receiptsMethod.Send(c.environment.Transport, m.DevicePeer(device), request, c.environment.Runtime.Now().Add(receiptsTimeout),
		func(*rpc.Empty, error) {})
}

func (s *Server) handleReceipts(caller rpc.Peer, request *receiptsRequest, respond func(*rpc.Empty, error)) {
	c, err := s.findCoordinator(caller, request.Route)
	if err == nil && showsEveryCopy(s.environment.Maps.Current(), c.placement, request.Receipts) {
		c.mutex.Lock()
		c.confirmations.awaited = slices.DeleteFunc(c.confirmations.awaited, func(write awaitedWrite) bool { return write.id == request.ID })
		c.mutex.Unlock()
	}
	respond(&rpc.Empty{}, err)
}

// isAwaited reports whether the change at sequence depends on a report.
func (k *confirmations) isAwaited(sequence uint64) bool {
	return slices.ContainsFunc(k.awaited, func(write awaitedWrite) bool { return write.sequence == sequence })
}

// expireAwaited leaves the changes whose reports are overdue to the survey.
func (k *confirmations) expireAwaited(now time.Time) {
	k.awaited = slices.DeleteFunc(k.awaited, func(write awaitedWrite) bool {
		if now.Before(write.deadline) {
			return false
		}
		delete(k.sequences, write.sequence)
		k.unconfirmedSequence = max(k.unconfirmedSequence, write.sequence)
		return true
	})
}
