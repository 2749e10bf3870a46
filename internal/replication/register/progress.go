package register

import (
	"slices"

	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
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

// listSkippableSpans returns the proposals that a scan may omit or postpone. The search for forgotten writes needs a scan of all.
func (c *coordinator) listSkippableSpans(known progress) spanSet {
	if !c.server.environment.Maps.Current().ClusterVersion.Permits(rpc.GateStoredProgress) {
		return nil
	}
	return known.listChosenSpans()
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
