package register

import (
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

// maxProgressBallotCount bounds progress.ChosenThrough. Forgetting a ballot only costs re-proposals.
const maxProgressBallotCount = 1024

func (p *progress) findBallot(ballot version.Ballot) (index int, found bool) {
	return slices.BinarySearchFunc(p.ChosenThrough, ballot, func(v version.Version, ballot version.Ballot) int {
		return v.Ballot.Compare(ballot)
	})
}

// isChosen reports whether the proposal with version v is known to be chosen.
func (p *progress) isChosen(v version.Version) bool {
	index, found := p.findBallot(v.Ballot)
	return found && v.Sequence <= p.ChosenThrough[index].Sequence
}

func (p *progress) listChosenSpans() (spans spanSet) {
	for _, through := range p.ChosenThrough {
		spans.addSpan(versionSpan{version.Version{Ballot: through.Ballot}, through})
	}
	return spans
}

func (p *progress) raiseChosen(through version.Version) {
	index, found := p.findBallot(through.Ballot)
	if found {
		p.ChosenThrough[index] = version.Max(p.ChosenThrough[index], through)
		return
	}
	p.ChosenThrough = slices.Insert(p.ChosenThrough, index, through)
	if len(p.ChosenThrough) > maxProgressBallotCount {
		p.ChosenThrough = slices.Delete(p.ChosenThrough, 0, 1)
	}
}

func (p *progress) addProgress(other progress) {
	for _, through := range other.ChosenThrough {
		p.raiseChosen(through)
	}
	p.FedThrough = version.Max(p.FedThrough, other.FedThrough)
}

// recordAccept adds the progress that the coordinator has attached to request.
func (p *progress) recordAccept(request *acceptRequest) {
	p.raiseChosen(version.Version{Ballot: request.Header.Ballot, Sequence: request.ChosenSequence})
	if request.FedSequence != 0 {
		p.FedThrough = version.Max(p.FedThrough, version.Version{Ballot: request.Header.Ballot, Sequence: request.FedSequence})
	}
}

// dropThrough forgets the ballots whose chosen proposals are all at or below floor.
func (p *progress) dropThrough(floor version.Version) {
	p.ChosenThrough = slices.DeleteFunc(p.ChosenThrough, func(v version.Version) bool { return !floor.Less(v) })
}

func (p *progress) clone() progress { return progress{slices.Clone(p.ChosenThrough), p.FedThrough} }

// learnProgress adds the progress in statuses to that of r, and returns a copy of the result.
func (r *replica) learnProgress(statuses quorum.Votes[*statusReply]) progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, status := range statuses {
		r.progress.addProgress(status.Reply.Progress)
	}
	return r.progress.clone()
}

// An absent primary prevents checkpoints for any time. So that a merge or a recovery need not compare all changes since then, each
// replica stores which of them are chosen, which are fed, and which it has accepted itself.
//
// Invariant: a storedProgress follows, in the order of commits, every accept that it names. So it is also true on an image of the disk.

const (
	// progressStoreInterval is the minimum number of proposals that a replica accepts between two writes of its storedProgress.
	progressStoreInterval = 64
	// maxAcceptedSpanCount bounds replica.accepted. Forgetting a span only costs a scan of its changes.
	maxAcceptedSpanCount = 512
	progressTag          = 'p'
)

func makeProgressKey(partition ring.PartitionID) []byte {
	return appendPartitionPrefix([]byte{storage.PrefixNode}, progressTag, partition)
}

// storeProgressLocked adds the storedProgress to the batch of request when that is due. The interval grows with its size.
func (r *replica) storeProgressLocked(batch *replicaBatch, request *acceptRequest) {
	if len(request.Spans) == 0 {
		return
	}
	r.unstoredProposalCount += len(request.Proposals)
	if r.unstoredProposalCount >= progressStoreInterval+len(r.accepted)+len(r.progress.ChosenThrough) {
		stored := &storedProgress{Incarnation: r.device.Incarnation, Progress: r.progress, Accepted: r.accepted}
		batch.Set(makeProgressKey(r.partition), encodeState(stored))
		r.unstoredProposalCount = 0
	}
}

// recordAcceptedLocked follows the durable commit of an accept with the given acceptRequest.Spans.
func (r *replica) recordAcceptedLocked(spans []versionSpan) {
	for _, span := range spans {
		r.accepted.addSpan(span)
	}
	if len(r.accepted) > maxAcceptedSpanCount {
		r.accepted.dropShortest()
	}
}

// loadProgress follows loadLoss. A damaged disk may have lost a record that it had accepted before that loss.
func (d *device) loadProgress() error {
	lower, upper := []byte{storage.PrefixNode, progressTag}, []byte{storage.PrefixNode, progressTag + 1}
	return iterateStore(d.Store, lower, upper, func(key, value []byte) (bool, error) {
		var stored storedProgress
		if err := decodeState("progress", value, &stored); err != nil {
			return false, err
		}
		r := d.getReplica(parsePartition(key[1:]))
		r.progress = stored.Progress
		if d.storedLossIncarnation <= stored.Incarnation {
			r.accepted = stored.Accepted
		}
		r.dropCheckpointedProgressLocked()
		return true, nil
	})
}

func (r *replica) dropCheckpointedProgressLocked() {
	r.progress.dropThrough(r.state.Markers.Floor)
	r.accepted.dropThrough(r.state.Markers.Floor)
}
