package register

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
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
	// batchedAttempt, unless it is nil, takes the place of the next attempt.
	batchedAttempt *attemptOutcome
	// isExhausted means that no further attempt may be sent.
	isExhausted bool
}

func (w *writeState) initialize(write Write, change *Change) {
	w.authorizer, w.checkCanceled, w.isOverwrite = change.Authorizer, change.CheckCanceled, change.IsOverwrite
	w.copies, w.request, w.mayUndoWrites = change.makeReceiptSet(write.Key), change.Request, change.MayUndoWrites
	w.replacesValue = change.ReplacesValue
	w.template = updateRequest{Key: write.Key, ID: write.ID, Command: change.Command}
}

func (w *writeState) checkNotCanceled() error {
	if w.checkCanceled != nil {
		w.err = w.checkCanceled()
	}
	return w.err
}

// Commit implements Records.
func (c *Client) Commit(write Write, change Change) ([]byte, error) {
	var w writeState
	w.initialize(write, &change)
	return c.commitWrite(&w, change)
}

func (c *Client) commitWrite(w *writeState, change Change) ([]byte, error) {
	result, err := c.runAttempts(w, change)
	switch {
	case err == nil:
		// A holder may have failed during a slow attempt.
		err = c.blobs.RefreshReceipts(&w.copies, c.environment.Runtime.Now().Add(writeTimeout))
		if err != nil {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "write to key=%v may be applied, but has since lost copies: %v", w.template.Key, err)
		}
		return result, nil
	case !w.template.RetryBound.IsZero():
		return nil, rpc.Errorf(rpc.CodeUnavailable, "write to key=%v has an unknown outcome: %v", w.template.Key, err)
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

// attemptWrite sends the write once.
func (c *Client) attemptWrite(w *writeState, deadline time.Time) (*updateReply, error) {
	if batched := w.batchedAttempt; batched != nil {
		w.batchedAttempt = nil
		return batched.reply, batched.err
	}
	if w.isExhausted {
		return nil, cmp.Or(w.err, rpc.Errorf(rpc.CodeOverloaded, "another write of the batch has failed or timed out"))
	}
	m := c.environment.Maps.Current()
	if err := w.refresh(m); err != nil {
		return nil, err
	}
	placement, err := m.Locate(w.template.Key)
	if err != nil {
		return nil, err
	}
	observed, err := c.observeForWrite(m, placement, w, deadline)
	if err == nil {
		err = w.checkNotCanceled()
	}
	if err != nil {
		return nil, err
	}
	attempt := c.newAttempt(m, placement, observed)
	request := attempt.makeRequest(w)
	overdue := overdueWrite{client: c, placement: placement, ballot: observed.Ballot}
	reply, err := quorum.CallDeviceUnless(c.environment, updateMethod, request.Route, &request, deadline, overdue.isSuperseded)
	attempt.recordOutcome(w, reply, err)
	return reply, err
}

// observeForWrite returns the updateRequest.Observed of the next attempt of w.
func (c *Client) observeForWrite(m *catalog.Map, placement ring.Placement, w *writeState, deadline time.Time) (version.Version, error) {
	observed, err := c.observe(m, placement, w.observation, deadline)
	if err == nil && w.request != nil && (c.needsClockReading(observed.Ballot.Device) || w.needsExactClock()) {
		return c.observePrimaries(m, placement, w.observation, deadline)
	}
	return observed, err
}

// writeAttempt is one request to a coordinator.
type writeAttempt struct {
	client    *Client
	m         *catalog.Map
	placement ring.Placement
	observed  version.Version
	// sentAt is a result of Now, and requestedAt of BootNow.
	sentAt, requestedAt time.Time
}

func (c *Client) newAttempt(m *catalog.Map, placement ring.Placement, observed version.Version) writeAttempt {
	runtime := c.environment.Runtime
	return writeAttempt{client: c, m: m, placement: placement, observed: observed, sentAt: runtime.Now(), requestedAt: runtime.BootNow()}
}

func (a *writeAttempt) makeRequest(w *writeState) updateRequest {
	request, device := w.template, a.observed.Ballot.Device
	request.Route, request.Access, request.Observed = a.m.MakeRoute(a.placement, device), w.access, a.observed
	request.BucketRevision = a.m.FindBucket(request.Key.Bucket()).Revision
	request.Acknowledged = a.client.takeAcknowledgments(device)
	request.Timing = a.client.makeTiming(w, device, a.requestedAt)
	return request
}

// recordOutcome restricts the later attempts of w to higher ballots if the outcome is unknown.
func (a *writeAttempt) recordOutcome(w *writeState, reply *updateReply, err error) {
	c, observed := a.client, a.observed
	if err == nil {
		if reply.NeedsAcknowledgment {
			c.queueAcknowledgment(observed.Ballot.Device, w.template.ID)
		}
		c.recordSequence(observed.Ballot.Device, reply.Sequence, a.sentAt)
		c.recordClock(observed.Ballot.Device, reply.Clock, a.requestedAt, false)
		if reply.Status == statusUnlisted {
			w.template.RetryBound = observed
		} else if reply.Status != statusHistoryTruncated {
			w.template.RetryBound = version.Version{}
		}
		return
	}
	if rpc.GetCode(err) != rpc.CodeOverloaded {
		c.ForgetCoordinator(a.placement.Partition, observed.Ballot.Device)
	}
	if rpc.HasUnknownOutcome(err) {
		w.observation.Above = observed.Ballot
		if w.template.RetryBound.IsZero() {
			w.template.RetryBound = observed
		}
	}
}
