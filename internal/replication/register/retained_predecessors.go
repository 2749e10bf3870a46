package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

// A proposal replaces the chosen record on its coordinator, whose other holders may then fail. So a coordinator that
// survives the failure of its round stores that record with the proposal. A later one needs it if the proposal is disproved.

// retainPredecessor does not block. It does nothing if both records together exceed the size of one.
func (c *coordinator) retainPredecessor(key catalog.Key, proposed, predecessor Record) {
	if len(proposed.State.Value)+predecessor.Msgsize() > MaxValueSize {
		return
	}
	proposed.History = proposed.History.clone()
	proposed.History.Predecessor = &predecessor
	// A failure has the effect of a crash during the round.
	c.server.environment.Runtime.Go(func() { _ = c.replica.rewriteProposal(key, proposed) })
}

// rewriteProposal does nothing unless the replica holds the version of proposed above its floor and its seal.
func (r *replica) rewriteProposal(key catalog.Key, proposed Record) error {
	return r.update(func(batch *replicaBatch) error {
		held, err := r.readVersionLocked(key)
		if err == nil && held == proposed.Version && version.Max(r.state.Markers.Floor, r.state.SealedThrough).Less(held) {
			// The entry of the change index stays.
			r.putRecordLocked(batch, key, version.Version{}, &proposed)
		}
		return err
	})
}

// findRetainedPredecessor returns nil unless a voter has stored the predecessor of the proposal with the given version.
func (p poll) findRetainedPredecessor(proposed version.Version) *Record {
	for _, v := range p.votes {
		// A record that does not decode has no predecessor.
		if record, _ := v.Reply.Records[0].decode(); record.GetVersion() == proposed && record.History.Predecessor != nil {
			return record.History.Predecessor
		}
	}
	return nil
}
