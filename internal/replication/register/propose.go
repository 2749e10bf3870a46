package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// isUnknownOutcome reports whether the request that failed with err may have taken effect.
func isUnknownOutcome(err error) bool {
	code := rpc.GetCode(err)
	return code == rpc.CodeInternal || code == rpc.CodeNoReply || code == rpc.CodeUnavailable
}

// toRefusal reclassifies the failure of a step that precedes a proposal.
func toRefusal(err error) error {
	if isUnknownOutcome(err) {
		return rpc.Errorf(rpc.CodeUnreachable, "%v", err)
	}
	return err
}

// propose assigns a version to each proposal of request and has a quorum accept them. The caller
// holds the locks of their keys. onChosen runs before any checkpoint can cover them.
//
// An error with rpc.CodeUnavailable is an unknown outcome. After any other, no device has stored a proposal.
func (l *leader) propose(request acceptRequest, onChosen func()) error {
	s, self := l.server, l.replica.device.ID
	m := s.environment.Maps.Current()
	if err := s.checkQuorum(m, l.placement, !request.UsesReserve); err != nil {
		return err
	}
	r, err := l.beginRound(request.Proposals)
	if err != nil {
		return err
	}
	defer l.finishRound(r)

	request.ChosenSequence, request.FedSequence = r.chosenSequence, l.fedSequence.Load()
	f := newBallotFanOut[*rpc.Empty](l, nil)
	f.send = func(m *catalog.Map, device ring.DeviceID, done func(*rpc.Empty, error)) {
		addressed := request
		addressed.Header = l.makeHeader(m, device)
		s.sendAccept(m, device, &addressed, f.deadline.Add(-callTimeout), done)
	}
	f.hedge, f.onError = &s.writeHedge, s.recordRefusal
	f.check = func(m *catalog.Map) error { return checkAccesses(m, m.MakeRoute(l.placement, self), &request) }
	request.Header = l.makeHeader(m, self)
	if err := s.queueAccept(m.DevicePeer(self), &request, f.beginLocalCall(self)); err != nil {
		return toRefusal(err)
	}
	if _, err := f.run(); err != nil {
		l.end()
		l.mutex.Lock()
		l.failedRounds = append(l.failedRounds, r)
		l.mutex.Unlock()
		return rpc.Errorf(rpc.CodeUnavailable, "proposal under ballot=%v has an unknown outcome: %v", l.ballot, err)
	}
	l.mutex.Lock()
	for index := 0; index < len(request.Proposals) && len(l.uncertain) > 0; index++ {
		delete(l.uncertain, request.Proposals[index].Key)
	}
	l.mutex.Unlock()
	onChosen()
	if l.participants == nil {
		l.scheduleFeedCheck(len(request.Proposals))
	}
	return nil
}

func (l *leader) beginRound(proposals []proposal) (*round, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed.Load() {
		return nil, l.makeEndedError()
	}
	last := l.server.sequence.Add(uint64(len(proposals)))
	r := &round{first: last + 1 - uint64(len(proposals)), last: last}
	for index, p := range proposals {
		p.Record.Version = version.Version{Ballot: l.ballot, Sequence: r.first + uint64(index)}
	}
	l.rounds = append(l.rounds, r)
	r.chosenSequence = l.rounds[0].first - 1
	l.changeCount.Add(int64(len(proposals)))
	return r, nil
}

func (l *leader) finishRound(r *round) {
	l.mutex.Lock()
	index := slices.Index(l.rounds, r)
	l.rounds = slices.Delete(l.rounds, index, index+1)
	l.mutex.Unlock()
	r.finished.Set()
}

// maxProposalBytes is the size from which proposeAll starts another round.
const maxProposalBytes = 1 << 20

// proposeAll proposes internal changes, in as many rounds as their size requires, and feeds them.
func (l *leader) proposeAll(proposals []proposal, usesReserve, isFed bool) error {
	for len(proposals) > 0 {
		count := 0
		for byteCount := 0; count < len(proposals) && byteCount < maxProposalBytes; count++ {
			byteCount += proposals[count].Msgsize()
		}
		batch, since := proposals[:count], l.server.environment.Runtime.Now()
		err := l.propose(acceptRequest{Proposals: batch, UsesReserve: usesReserve}, func() {
			for index := 0; isFed && index < len(batch); index++ {
				l.server.feed.PublishRecord(l.placement.Partition, Entry{batch[index].Key, batch[index].Record}, since, nil)
			}
		})
		if err != nil {
			return err
		}
		proposals = proposals[count:]
	}
	return nil
}
