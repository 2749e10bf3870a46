package repair

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Client is a daemon's access to the Server of a node for which it works. Every call is idempotent and makes one attempt.
type Client struct {
	Environment catalog.Environment
	Node        ring.NodeID
}

func callNode[Request, Reply rpc.Message](c Client, method *rpc.Method[Request, Reply], request Request) (Reply, error) {
	runtime := c.Environment.Runtime
	return method.Call(runtime, c.Environment.Transport, rpc.NodePeer(c.Node), request, runtime.Now().Add(callTimeout))
}

// LoadProgress returns the stored entries of policy, and a non-zero token for SaveProgress.
func (c Client) LoadProgress(policy ring.Policy) (entries []Progress, token uint64, err error) {
	for lower := ring.MakePartitionID(policy, 0); ; lower = entries[len(entries)-1].Partition + 1 {
		page, err := callNode(c, loadProgressMethod, &loadRequest{lower})
		if err != nil {
			return nil, 0, err
		}
		entries = append(entries, page.Entries...)
		if len(page.Entries) < maxListLength {
			return entries, page.Token, nil
		}
	}
}

// SaveProgress stores entries durably, unless a later LoadProgress has replaced token. It increments the caller's
// sequence for each request.
func (c Client) SaveProgress(entries []Progress, token uint64, sequence *uint64) error {
	for batch := range slices.Chunk(entries, maxListLength) {
		*sequence++
		if _, err := callNode(c, saveProgressMethod, &progressList{Entries: batch, Token: token, Sequence: *sequence}); err != nil {
			return err
		}
	}
	return nil
}

// FinishMoves asks the node to verify joint placements of one policy and to report the complete ones to the
// controller. The caller repeats it for as long as they stay joint. copyCount copies were added by the node.
func (c Client) FinishMoves(moves []controlapi.PartitionEpoch) (copyCount int, firstErr error) {
	for batch := range slices.Chunk(moves, maxListLength) {
		reply, err := callNode(c, finishMovesMethod, &movesRequest{Moves: batch})
		if err == nil {
			copyCount += reply.CopyCount
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return copyCount, firstErr
}

// FinishDrains asks the node to report those of its devices that hold nothing that the cluster needs.
// The caller repeats it for as long as IsDraining holds for one of them.
func (c Client) FinishDrains() error {
	_, err := callNode(c, finishDrainsMethod, &rpc.Empty{})
	return err
}

// ExchangeSurveys passes exchange on to the controllers, unless a later LoadProgress of policy has replaced token.
func (c Client) ExchangeSurveys(policy ring.Policy, token uint64, exchange controlapi.SurveyExchange) ([]controlapi.Survey, error) {
	reply, err := callNode(c, surveysMethod, &surveyRequest{Policy: policy, Token: token, Exchange: exchange})
	if err != nil {
		return nil, err
	}
	return reply.Surveys, nil
}

// PollAssignments tells the node that the daemon runs with roles, and works for assignedCount nodes besides its own.
func (c Client) PollAssignments(roles []string, assignedCount int) (*Assignments, error) {
	runtime, poll := c.Environment.Runtime, &assignmentPoll{Roles: roles, AssignedCount: assignedCount}
	return assignmentsMethod.Call(runtime, c.Environment.Transport, rpc.NodePeer(c.Node), poll, runtime.Now().Add(DaemonPollInterval))
}

// ListDegradedPartitions returns the partitions in which the node's daemon has left degraded or lost objects, or
// misplaced ones although all primaries are up. It requires the administrator's role.
func (c Client) ListDegradedPartitions() (partitions []ring.PartitionID, err error) {
	for lower := ring.PartitionID(0); ; lower = partitions[len(partitions)-1] + 1 {
		page, err := callNode(c, degradedMethod, &loadRequest{Lower: lower})
		if err != nil {
			return nil, err
		}
		partitions = append(partitions, page.Partitions...)
		if len(page.Partitions) < maxListLength {
			return partitions, nil
		}
	}
}
