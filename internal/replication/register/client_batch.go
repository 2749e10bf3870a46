package register

import (
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// batchRetryConcurrency bounds the keys of one batch whose writes are sent by themselves.
const batchRetryConcurrency = 32

// BatchedWrite holds the arguments and the results of one Commit. Its Change has neither an Upload nor Referenced blobs.
type BatchedWrite struct {
	Write  Write
	Change Change
	Result []byte
	Err    error
}

// attemptOutcome is the result of one attempt of a write.
type attemptOutcome struct {
	reply *updateReply
	err   error
}

// CommitBatch implements Records. Only the first attempt is shared, so a key that keeps failing fails no other.
func (c *Client) CommitBatch(writes []BatchedWrite) {
	states, retry := make([]writeState, len(writes)), c.makeRetryState(writeTimeout)
	var runs [][]int
	runIndexes := make(map[catalog.Key]int, len(writes))
	for index := range writes {
		key := writes[index].Write.Key
		states[index].initialize(writes[index].Write, &writes[index].Change)
		if _, found := runIndexes[key]; !found {
			runIndexes[key], runs = len(runs), append(runs, nil)
		}
		runs[runIndexes[key]] = append(runs[runIndexes[key]], index)
	}
	if len(writes) > 1 && c.environment.Maps.Current().ClusterVersion.Permits(rpc.GateVersion6) {
		c.attemptBatch(states, retry.makeAttemptDeadline())
	}
	sched.ForEach(c.environment.Runtime, len(runs), batchRetryConcurrency, func(runIndex int) {
		hasFailed := false
		for _, index := range runs[runIndex] {
			write, w := &writes[index], &states[index]
			// Each further attempt could take as long as the one that has failed.
			w.isExhausted = hasFailed || c.environment.Runtime.Now().After(retry.deadline)
			write.Result, write.Err = c.commitWrite(w, write.Change)
			hasFailed = hasFailed || write.Err != nil && w.err == nil
		}
	})
}

// attemptBatch sets the batchedAttempt of each write that it has sent.
func (c *Client) attemptBatch(states []writeState, deadline time.Time) {
	m := c.environment.Maps.Current()
	placement, err := m.Locate(states[0].template.Key)
	if err != nil {
		return
	}
	observed, err := c.observeForWrite(m, placement, &states[0], deadline)
	if err != nil {
		for index := range states {
			states[index].batchedAttempt = &attemptOutcome{err: err}
		}
		return
	}
	request, sent := &updateBatchRequest{Updates: make([]updateRequest, 0, len(states))}, make([]*writeState, 0, len(states))
	attempt, writeDeadline := c.newAttempt(m, placement, observed), c.environment.Maps.ReferenceTime().Add(writeTimeout).UnixMilli()
	for index := range states {
		if c.environment.Runtime.Now().After(deadline) {
			return
		}
		w := &states[index]
		if w.refresh(m) == nil && w.checkNotCanceled() == nil {
			w.template.Deadline = writeDeadline
			request.Updates, sent = append(request.Updates, attempt.makeRequest(w)), append(sent, w)
		}
	}
	if len(sent) == 0 {
		return
	}
	overdue := overdueWrite{client: c, placement: placement, ballot: observed.Ballot}
	reply, err := quorum.CallDeviceUnless(c.environment, updateBatchMethod, request.Updates[0].Route, request, deadline, overdue.isSuperseded)
	if err == nil && len(reply.Outcomes) != len(sent) {
		err = rpc.Errorf(rpc.CodeInternal, "the reply has outcome_count=%d, expected %d", len(reply.Outcomes), len(sent))
	}
	outcomes := make([]attemptOutcome, len(sent))
	for index, w := range sent {
		outcome := &outcomes[index]
		switch {
		case err != nil:
			outcome.err = err
		case reply.Outcomes[index].Error != nil:
			outcome.err = reply.Outcomes[index].Error
			c.environment.LearnFromError(m.DevicePeer(observed.Ballot.Device), outcome.err)
		default:
			outcome.reply = &reply.Outcomes[index].Reply
		}
		attempt.recordOutcome(w, outcome.reply, outcome.err)
		w.batchedAttempt = outcome
	}
}
