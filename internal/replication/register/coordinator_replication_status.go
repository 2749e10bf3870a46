package register

import (
	"maps"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A change is confirmed if every blob that its key has gained since the last checkpoint was acknowledged by each of
// its 3 or 12 primaries. A survey would ask the same devices again, so the daemon skips it.

// maxConfirmedCount bounds the confirmed changes that a coordinator remembers. Further ones are surveyed.
const maxConfirmedCount = 4096

// ComputeGeneration returns the Generation of placement in m.
func ComputeGeneration(m *catalog.Map, placement ring.Placement) Generation {
	var latest catalog.Revision
	for _, device := range placement.BlobPrimaries() {
		latest = max(latest, m.FindDevice(device).UncleanRevision)
	}
	return Generation(latest) + 1
}

// replicationStatus is what a coordinator knows of the copies behind its changes. coordinator.mutex guards it.
type replicationStatus struct {
	generation Generation
	// sequences holds the confirmed versions of the ballot, all of generation, that no checkpoint covers.
	sequences map[uint64]struct{}
	// highestSequence is at or above all of sequences.
	highestSequence uint64
	// unconfirmedSequence is at or above every chosen proposal of the ballot that needs a survey.
	unconfirmedSequence uint64
	// missedSequence is at or above every chosen proposal of the ballot that a record primary has not acknowledged.
	missedSequence uint64
	// isFirst means that no earlier ballot has left a change above the checkpoint.
	isFirst bool
}

// writeEvidence describes a proposal that the updates of one key have built.
type writeEvidence struct {
	// previous is the version of the record that the proposal replaces, or zero.
	previous version.Version
	// receipts holds those of all blobs that the updates have introduced, except for the inline ones.
	receipts []blob.Receipts
}

// showsEveryCopy reports whether each primary has acknowledged its own copy, and has kept its data according to m.
func showsEveryCopy(m *catalog.Map, placement ring.Placement, receipts blob.Receipts) bool {
	primaries := placement.BlobPrimaries()
	if len(receipts) != len(primaries) {
		return false
	}
	for position, receipt := range receipts {
		if receipt.Device != primaries[position] || receipt.Fragment != blob.GetPositionFragment(placement.Partition.Policy(), position) ||
			receipt.Incarnation < m.FindDevice(receipt.Device).GetSurveyIncarnation() {
			return false
		}
	}
	return true
}

// isComplete judges a chosen proposal by m, which was read before it was sent. hasVoted names its acceptors.
func (e *writeEvidence) isComplete(m *catalog.Map, placement ring.Placement, p *proposal, hasVoted func(ring.DeviceID) bool) bool {
	if placement.IsJoint() {
		return false
	}
	for _, receipts := range e.receipts {
		if !showsEveryCopy(m, placement, receipts) {
			return false
		}
	}
	return len(p.Blobs) == 0 || !slices.ContainsFunc(placement.BlobPrimaries(), func(device ring.DeviceID) bool { return !hasVoted(device) })
}

// recordChosenLocked precedes the end of the round r. evidence is nil unless it shows every copy of each proposal.
func (c *coordinator) recordChosenLocked(r *round, generation Generation, evidence []*writeEvidence) {
	known := &c.replicationStatus
	if known.generation < generation {
		known.generation, known.sequences = generation, nil
		known.unconfirmedSequence = max(known.unconfirmedSequence, known.highestSequence)
	}
	if evidence == nil || generation < known.generation {
		known.unconfirmedSequence = max(known.unconfirmedSequence, r.last)
		return
	}
	for index := range evidence {
		previous, sequence := evidence[index].previous, r.first+uint64(index)
		if len(known.sequences) >= maxConfirmedCount ||
			c.replica.visible.Load().markers.CompleteThrough.Less(previous) && !c.isConfirmedLocked(previous) {
			known.unconfirmedSequence = max(known.unconfirmedSequence, sequence)
			continue
		}
		if known.sequences == nil {
			known.sequences = map[uint64]struct{}{}
		}
		if previous.Ballot == c.ballot {
			delete(known.sequences, previous.Sequence)
		}
		known.sequences[sequence], known.highestSequence = struct{}{}, max(known.highestSequence, sequence)
	}
}

func (c *coordinator) isConfirmedLocked(changed version.Version) bool {
	_, isConfirmed := c.replicationStatus.sequences[changed.Sequence]
	return isConfirmed && changed.Ballot == c.ballot
}

// omitConfirmed removes the changes that are confirmed in generation.
func (c *coordinator) omitConfirmed(changes []change, generation Generation) []change {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation != c.replicationStatus.generation {
		return changes
	}
	return slices.DeleteFunc(changes, func(changed change) bool { return c.isConfirmedLocked(changed.Version) })
}

// forgetConfirmed follows the checkpoint through.
func (c *coordinator) forgetConfirmed(through version.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.replicationStatus.sequences, func(sequence uint64, _ struct{}) bool { return sequence <= through.Sequence })
	if len(c.replicationStatus.sequences) == 0 {
		c.replicationStatus.sequences = nil
	}
}

// describeConfirmed returns the zero ConfirmedRange while the changes of earlier ballots lack a checkpoint.
func (c *coordinator) describeConfirmed(checkpoint version.Version) ConfirmedRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := &c.replicationStatus
	if !known.isFirst && checkpoint.Ballot != c.ballot {
		return ConfirmedRange{}
	}
	described := ConfirmedRange{Generation: known.generation, Through: c.observeVersion()}
	if len(c.rounds) > 0 {
		described.Through.Sequence = c.rounds[0].first - 1
	}
	if after := (version.Version{Ballot: c.ballot, Sequence: known.unconfirmedSequence}); after.Sequence != 0 && checkpoint.Less(after) {
		described.After = after
	}
	// A round with an unknown outcome ends the ballot before it leaves c.rounds.
	if c.isEnded.Load() {
		return ConfirmedRange{}
	}
	return described
}

// hasMissedProposal reports whether a primary may lack a record above checkpoint, which only the next one would copy.
func (c *coordinator) hasMissedProposal(checkpoint version.Version) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	missed := version.Version{Ballot: c.ballot, Sequence: c.replicationStatus.missedSequence}
	return missed.Sequence != 0 && checkpoint.Less(missed)
}

// recordScan notes the revision of a reader that may be surveying the partition after a loss of data.
func (r *replica) recordScan(revision catalog.Revision) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scanRevision = max(r.scanRevision, revision)
}

// checkGeneration refuses a checkpoint that relies on receipts of generation, if a survey after a later loss of data
// may already have begun and so missed its changes. Every quorum that such a survey reads contains a primary.
func (d destination) checkGeneration(generation Generation) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if generation != 0 && (d.m.Revision < d.scanRevision || generation < ComputeGeneration(d.m, d.placement)) {
		return rpc.Errorf(rpc.CodeConflict, "the receipts of generation=%d in partition=%v may be void", generation, d.partition)
	}
	return nil
}
