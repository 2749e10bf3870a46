package register

import (
	"fmt"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// toRefusal reclassifies the failure of a step that precedes a proposal.
func toRefusal(err error) error {
	if rpc.HasUnknownOutcome(err) {
		return rpc.Errorf(rpc.CodeUnreachable, "%v", err)
	}
	return err
}

// acceptRound sends one acceptRequest to the voters.
type acceptRound struct {
	*quorum.Round[*acceptRequest, *rpc.Empty]
	coordinator *coordinator
	request     acceptRequest
	// addressed holds the request of each other voter. If hedging enlarges it, those that were sent stay where they are.
	addressed []acceptRequest
}

func (c *coordinator) newAcceptRound(request acceptRequest) (a *acceptRound) {
	s := c.server
	if c.participants == nil {
		a = s.client.freeAcceptRounds.Get()
	}
	if a != nil {
		a.Restart(c.placement, s.environment.Runtime.Now().Add(callTimeout))
	} else {
		a = &acceptRound{Round: newBallotRound(c, acceptMethod, nil), addressed: make([]acceptRequest, 0, len(c.placement.Primaries()))}
		a.Hedge, a.SlowRequests, a.OnError, a.Check = &s.writeHedge, &s.slowAccepts, s.recordRefusal, a.checkAccesses
		a.HedgesEarly, a.IsProposal = true, true
	}
	a.coordinator, a.request = c, request
	return a
}

func (a *acceptRound) checkAccesses(m *catalog.Map) error {
	return checkAccesses(m, m.MakeRoute(a.coordinator.placement, a.coordinator.replica.device.ID), &a.request)
}

func (a *acceptRound) addressRequest(m *catalog.Map, device ring.DeviceID) *acceptRequest {
	a.addressed = append(a.addressed, a.request)
	request := &a.addressed[len(a.addressed)-1]
	request.Header = a.coordinator.makeHeader(m, device)
	return request
}

// recycle ends the use of a. It leaves a to the garbage collector unless every request has a reply.
func (a *acceptRound) recycle() {
	if c := a.coordinator; c.participants == nil && a.Clear() {
		clear(a.addressed)
		*a = acceptRound{Round: a.Round, addressed: a.addressed[:0]}
		c.server.client.freeAcceptRounds.Put(a)
	}
}

// propose assigns a version to each proposal of request and has a quorum accept them. The caller
// holds the locks of their keys. onChosen runs before any checkpoint can cover them. evidence is nil, or has an element for each proposal.
//
// An error with rpc.CodeUnavailable is an unknown outcome. After any other, no device has stored a proposal.
func (c *coordinator) propose(request acceptRequest, evidence []*writeEvidence, onChosen func()) error {
	s, self := c.server, c.replica.device.ID
	m := s.environment.Maps.Current()
	if err := s.checkQuorum(m, c.placement, !request.UsesReserve); err != nil {
		return err
	}
	startedAt := s.environment.Runtime.BootNow()
	r, err := c.beginRound(request.Proposals)
	if err != nil {
		return err
	}
	defer c.finishRound(r)

	request.ChosenSequence, request.FedSequence = r.chosenSequence, c.fedSequence.Load()
	request.Header, request.Spans = c.makeHeader(m, self), r.spans
	accepts := c.newAcceptRound(request)
	defer accepts.recycle()
	if err := s.queueAccept(m.DevicePeer(self), &accepts.request, accepts.BeginLocalRequest(self)); err != nil {
		if rpc.GetCode(err) == rpc.CodeOverloaded {
			s.startStallCheck(c.replica.device)
		}
		c.recordUnsent(r)
		return toRefusal(err)
	}
	// A hint shortens the wait of one write. For a batch it would only double the requests to the index.
	if len(evidence) == 1 && request.Proposals[0].Record.Stage != StageIntent {
		s.feed.AnnounceProposal(request.Proposals[0].Key, request.Proposals[0].Record.Version)
	}
	votes, err := accepts.runAndConfirm()
	if err != nil {
		c.end()
		c.replica.ledger.recordFailure(c.ballot)
		c.mutex.Lock()
		c.failedRounds = append(c.failedRounds, r)
		c.mutex.Unlock()
		return rpc.Errorf(rpc.CodeUnavailable, "proposal under ballot=%v has an unknown outcome: %v", c.ballot, err)
	}
	if !votes.Contains(self) {
		s.startStallCheck(c.replica.device)
	}
	for index := range evidence {
		if !evidence[index].isComplete(m, c.placement, &request.Proposals[index], votes.Contains) {
			evidence = nil
			break
		}
	}
	c.mutex.Lock()
	c.confirmedAt = startedAt
	if slices.ContainsFunc(c.placement.Primaries(), func(device ring.DeviceID) bool { return !votes.Contains(device) }) {
		c.replicationStatus.missedSequence = max(c.replicationStatus.missedSequence, r.last)
	}
	if slices.ContainsFunc(request.Proposals, func(p proposal) bool { return p.Key.Kind() != catalog.KindIndex }) {
		c.recordChosenLocked(r, ComputeGeneration(m, c.placement), evidence)
	}
	for index := 0; index < len(request.Proposals) && len(c.uncertain) > 0; index++ {
		delete(c.uncertain, request.Proposals[index].Key)
	}
	c.mutex.Unlock()
	onChosen()
	if c.participants == nil {
		c.scheduleFeedCheck(len(request.Proposals))
	}
	return nil
}

func (c *coordinator) beginRound(proposals []proposal) (*round, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return nil, c.makeEndedError()
	}
	last := c.server.sequence.Add(uint64(len(proposals)))
	r := &round{first: last + 1 - uint64(len(proposals)), last: last}
	for index, p := range proposals {
		p.Record.Version = version.Version{Ballot: c.ballot, Sequence: r.first + uint64(index)}
		p.Record.ReplacesAbsentKey, p.Record.ReplacedVersion = p.Predecessor != nil && p.Predecessor.IsZero(), nil
		if p.Record.ContentVersion == nil {
			p.Record.Lineage = nil
		}
		if p.Checkpoint != nil && !p.Record.ReplacesAbsentKey {
			p.Record.ReplacedVersion = p.Predecessor
		}
	}
	r.firstSpan[0] = versionSpan{version.Version{Ballot: c.ballot, Sequence: c.lastSequence}, version.Version{Ballot: c.ballot, Sequence: last}}
	r.spans, c.unsentSpans, c.lastSequence = append(r.firstSpan[:], c.unsentSpans...), nil, last
	c.rounds = append(c.rounds, r)
	r.chosenSequence = c.rounds[0].first - 1
	c.replica.ledger.openRoundCount.Add(1)
	c.changeCount.Add(int64(len(proposals)))
	return r, nil
}

// recordUnsent passes the spans of r to the next round, so that they leave no gap in replica.accepted.
func (c *coordinator) recordUnsent(r *round) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, span := range r.spans {
		c.unsentSpans.addSpan(span)
	}
}

func (c *coordinator) finishRound(r *round) {
	c.mutex.Lock()
	index := slices.Index(c.rounds, r)
	if openRoundCount := c.replica.ledger.openRoundCount.Add(-1); index < 0 || int(openRoundCount) < len(c.rounds)-1 {
		panic(fmt.Sprintf("ballot=%v finishes a round that is not open: index=%d round_count=%d open_round_count=%d",
			c.ballot, index, len(c.rounds), openRoundCount))
	}
	c.rounds = slices.Delete(c.rounds, index, index+1)
	c.mutex.Unlock()
	r.finished.Set()
}

// maxProposalBytes is the size from which proposals continue in another round.
const maxProposalBytes = 1 << 20

type proposeOptions struct {
	// usesReserve becomes acceptRequest.UsesReserve.
	usesReserve bool
	// publishesToFeed passes each chosen record to the Feed.
	publishesToFeed bool
	// evidence is that of propose, for all proposals.
	evidence []*writeEvidence
}

// countRoundProposals returns how many of the first of count proposals, at least one, share a round.
func countRoundProposals(count int, getSize func(index int) int) int {
	sharedCount := 1
	for byteCount := 0; sharedCount < count; sharedCount++ {
		byteCount += getSize(sharedCount - 1)
		if byteCount >= maxProposalBytes {
			break
		}
	}
	return sharedCount
}

// proposeAll proposes internal changes, in as many rounds as their size requires.
func (c *coordinator) proposeAll(proposals []proposal, options proposeOptions) error {
	for len(proposals) > 0 {
		count := countRoundProposals(len(proposals), func(index int) int { return proposals[index].Msgsize() })
		var evidence []*writeEvidence
		if options.evidence != nil {
			evidence, options.evidence = options.evidence[:count], options.evidence[count:]
		}
		batch, since := proposals[:count], c.server.environment.Runtime.Now()
		err := c.propose(acceptRequest{Proposals: batch, UsesReserve: options.usesReserve}, evidence, func() {
			for index := 0; options.publishesToFeed && index < len(batch); index++ {
				c.server.feed.PublishRecord(c.placement.Partition, Entry{Key: batch[index].Key, Record: batch[index].Record}, since, nil)
			}
		})
		if err != nil {
			return err
		}
		proposals = proposals[count:]
	}
	return nil
}

// maxAcceptRoundCount bounds the rounds that replace the failed voters of one request.
const maxAcceptRoundCount = 3

// runAndConfirm returns the votes of a quorum. They are also the receipts of inline blobs. So after a slow round with such
// a blob, the voters must answer again, or a further round replaces them.
func (a *acceptRound) runAndConfirm() (quorum.Votes[*rpc.Empty], error) {
	c, environment := a.coordinator, a.coordinator.server.environment
	hasBlobs := slices.ContainsFunc(a.request.Proposals, func(p proposal) bool { return len(p.Blobs) > 0 })
	for current, roundCount := a, 1; ; current, roundCount = c.newAcceptRound(a.request), roundCount+1 {
		startedAt := environment.Runtime.BootNow()
		votes, err := current.Run(current.addressRequest)
		if err != nil || !hasBlobs || c.participants != nil || environment.Runtime.BootNow().Sub(startedAt) <= blob.MaxReceiptAge {
			return votes, err
		}
		statuses, err := runStatusRound(newRound(environment, statusMethod, c.placement, votes.ListDevices()), c.placement)
		if err == nil && c.placement.HasQuorum(makeActiveTest(statuses)) {
			return votes, nil
		}
		if roundCount == maxAcceptRoundCount {
			return nil, rpc.Errorf(rpc.CodeUnreachable, "a voter has failed during each of round_count=%d rounds", roundCount)
		}
	}
}
