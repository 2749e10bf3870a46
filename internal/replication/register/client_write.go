package register

import (
	"encoding/binary"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// writeTimeout is the time after the first confirmation of its receipts within which a write may start.
const writeTimeout = 20 * time.Second

// Begin implements Records.
func (c *Client) Begin(key catalog.Key, class blob.Class) (Write, error) {
	observe := c.observe
	if class == blob.Streamed {
		observe = c.observePrimaries
	}
	for retry := c.makeRetryState(writeTimeout); ; {
		m := c.environment.Maps.Current()
		placement, err := m.Locate(key)
		if err != nil {
			return Write{}, err
		}
		startVersion, err := observe(m, placement, observeRequest{}, retry.makeAttemptDeadline())
		if err == nil {
			write := Write{Key: key, Origin: blob.Origin{UploadStartVersion: startVersion, Class: class, CreatedAt: c.environment.GetStampTime()}}
			binary.BigEndian.PutUint64(write.ID[:], c.environment.Runtime.Uint64())
			binary.BigEndian.PutUint64(write.ID[8:], c.environment.Runtime.Uint64())
			return write, nil
		}
		if !retry.waitBeforeRetry(err) {
			return Write{}, toOverloaded(err)
		}
	}
}

// toOverloaded gives one code to all transient refusals of a write that never took effect.
func toOverloaded(err error) error {
	if !rpc.RetryAll.Covers(err) || rpc.GetCode(err) == rpc.CodeNoSpace {
		return err
	}
	return rpc.Errorf(rpc.CodeOverloaded, "write refused: %v", err)
}

// writeState is the state of one Commit across its attempts.
type writeState struct {
	authorization
	template updateRequest
	// observation selects the ballot of the next attempt.
	observation observeRequest
	// copies covers the blobs of the write, except for an inline one.
	copies blob.ReceiptSet
	// These fields are those of the Change.
	checkCanceled func() error
	request       TimedRequest
	mayUndoWrites bool
	isOverwrite   bool
	replacesValue bool
	// overtakenCount counts the attempts with statusOvertaken.
	overtakenCount int
}

// Commit implements Records.
func (c *Client) Commit(write Write, change Change) ([]byte, error) {
	w := writeState{authorization: authorization{authorizer: change.Authorizer}, checkCanceled: change.CheckCanceled, isOverwrite: change.IsOverwrite}
	w.copies, w.request, w.mayUndoWrites = change.makeReceiptSet(write.Key), change.Request, change.MayUndoWrites
	w.replacesValue = change.ReplacesValue
	w.template = updateRequest{Key: write.Key, ID: write.ID, Command: change.Command}
	result, err := c.runAttempts(&w, change)
	switch {
	case err == nil:
		// A holder may have failed during a slow attempt.
		err = c.blobs.RefreshReceipts(&w.copies, c.environment.Runtime.Now().Add(writeTimeout))
		if err != nil {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "write to key=%v may be applied, but has since lost copies: %v", write.Key, err)
		}
		return result, nil
	case !w.template.RetryBound.IsZero():
		return nil, rpc.Errorf(rpc.CodeUnavailable, "write to key=%v has an unknown outcome: %v", write.Key, err)
	case w.err != nil || err == ErrBlobFenced: //nolint:errorlint // runAttempts returns the sentinel itself.
		return nil, err
	}
	return nil, toOverloaded(err)
}

func (c *Change) makeReceiptSet(key catalog.Key) blob.ReceiptSet {
	set := blob.ReceiptSet{Owner: key.Owner(), Refs: c.Referenced}
	if upload := c.Upload; upload != nil && upload.Inline == nil {
		set.Refs = append([]blob.Ref{upload.Ref}, c.Referenced...)
		if len(c.Referenced) == 0 {
			set.Receipts, set.RequestedAt = upload.Receipts, upload.RequestedAt
		}
	}
	return set
}

func (c *Client) runAttempts(w *writeState, change Change) ([]byte, error) {
	retry := c.makeRetryState(writeTimeout)
	if upload := change.Upload; upload != nil {
		w.template.Origin = &upload.Origin
		w.template.Inline, w.template.Payload = detachPayload(upload.Inline)
	}
	for {
		if err := c.confirmCopies(w, change.Referenced, retry.deadline); err != nil {
			w.err = fmt.Errorf("%w: %w", ErrMissingCopies, toOverloaded(err))
			return nil, w.err
		}
		if w.template.Deadline == 0 {
			// The time to replace lost copies depends on the size of the blobs, and belongs to their upload.
			retry, w.template.Deadline = c.makeRetryState(writeTimeout), c.environment.Maps.ReferenceTime().Add(writeTimeout).UnixMilli()
		}
		w.template.Receipts = w.copies.Receipts
		reply, err := c.attemptWrite(w, retry.makeAttemptDeadline())
		switch {
		case rpc.GetCode(err) == rpc.CodeNoSpace && !w.observation.NeedsSpace && w.err == nil:
			w.observation.NeedsSpace = true
			continue
		case err != nil:
		case reply.Status == statusEvaluated:
			return reply.Result, nil
		case reply.Status == statusBlobFenced:
			return nil, ErrBlobFenced
		case reply.Status == statusMissingCopies:
			w.copies.Receipts = nil
			err = rpc.Errorf(rpc.CodeConflict, "the copies of a blob do not meet the write rule")
		case reply.Status == statusOvertaken && w.retriesOvertaken():
			continue
		case reply.Status == statusOvertaken:
			return nil, errOvertaken
		case reply.Status == statusUnlisted:
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the listing index is overloaded, and lacks write_id=%x", w.template.ID)
		default:
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the record no longer shows whether write_id=%x was applied", w.template.ID)
		}
		if w.err != nil || !retry.waitBeforeRetry(err) {
			return nil, err
		}
	}
}

// attemptWrite sends the write once. An unknown outcome restricts later attempts to higher ballots.
func (c *Client) attemptWrite(w *writeState, deadline time.Time) (*updateReply, error) {
	m := c.environment.Maps.Current()
	if err := w.refresh(m); err != nil {
		return nil, err
	}
	placement, err := m.Locate(w.template.Key)
	if err != nil {
		return nil, err
	}
	observed, err := c.observe(m, placement, w.observation, deadline)
	if err == nil && w.request != nil && (c.needsClockReading(observed.Ballot.Device) || w.needsExactClock()) {
		observed, err = c.observePrimaries(m, placement, w.observation, deadline)
	}
	if err != nil {
		return nil, err
	}
	if w.checkCanceled != nil {
		w.err = w.checkCanceled()
		if w.err != nil {
			return nil, w.err
		}
	}
	request := w.template
	request.Route, request.Access, request.Observed = m.MakeRoute(placement, observed.Ballot.Device), w.access, observed
	request.BucketRevision = m.FindBucket(request.Key.Bucket()).Revision
	request.Acknowledged = c.takeAcknowledgments(observed.Ballot.Device)
	overdue := overdueWrite{client: c, placement: placement, ballot: observed.Ballot}
	sentAt, requestedAt := c.environment.Runtime.Now(), c.environment.Runtime.BootNow()
	request.Timing = c.makeTiming(w, observed.Ballot.Device, requestedAt)
	reply, err := quorum.CallDeviceUnless(c.environment, updateMethod, request.Route, &request, deadline, overdue.isSuperseded)
	if err == nil {
		if reply.NeedsAcknowledgment {
			c.queueAcknowledgment(observed.Ballot.Device, request.ID)
		}
		c.recordSequence(observed.Ballot.Device, reply.Sequence, sentAt)
		c.recordClock(observed.Ballot.Device, reply.Clock, requestedAt, false)
		if reply.Status == statusUnlisted {
			w.template.RetryBound = observed
		} else if reply.Status != statusHistoryTruncated {
			w.template.RetryBound = version.Version{}
		}
		return reply, nil
	}
	if rpc.GetCode(err) != rpc.CodeOverloaded {
		c.ForgetCoordinator(placement.Partition, observed.Ballot.Device)
	}
	if rpc.HasUnknownOutcome(err) {
		w.observation.Above = observed.Ballot
		if w.template.RetryBound.IsZero() {
			w.template.RetryBound = observed
		}
	}
	return nil, err
}
