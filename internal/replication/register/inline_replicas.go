package register

import (
	"slices"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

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
