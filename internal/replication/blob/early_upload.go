package blob

import (
	"bytes"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
)

// Any minFragmentCount fragments on distinct devices survive the loss of two, as those of the write rule do. So a record
// may introduce a cold blob as soon as the fastest ones are durable. Only the answer to the client waits for the write rule.

const minFragmentCount = ring.DataFragmentCount + minParityCount

// BeginUpload is UploadBytes that may return as soon as any 10 fragments of a cold blob with one extent are durable. Then
// the result IsUnfinished.
func (c *Client) BeginUpload(owner catalog.Key, id ID, origin Origin, data []byte) (*Upload, error) {
	options := uploadOptions{mayTravelWithRecord: origin.Upload == nil, mayReturnEarly: true}
	return c.uploadBlob(owner, id, origin, bytes.NewReader(data), uint64(len(data)), options)
}

// IsUnfinished reports whether the caller must call Finish, and must not report success to a client unless that succeeds.
func (u *Upload) IsUnfinished() bool { return u != nil && u.unfinished != nil }

// Finish ends an upload that IsUnfinished as UploadBytes would have, and returns all of its receipts. Its puts that are
// late or have failed are only replaced during this call.
func (u *Upload) Finish() (Receipts, error) {
	w := u.unfinished
	u.unfinished, w.mayReturnEarly, w.isUnfinished = nil, false, false
	defer w.copies.release()
	for deadline := w.client.makeExtentDeadline(); ; {
		receipts, err := w.continuePuts(deadline)
		if err != nil || w.resetVoidPuts() == 0 {
			return receipts, err
		}
	}
}

// resetVoidPuts forgets the puts whose devices may have lost them since, and returns their number. The coordinator
// makes that check only for the receipts that precede the commit.
func (w *extentWriter) resetVoidPuts() (count int) {
	for index, attempt := range w.attempts {
		reply, _ := w.puts.Result(index)
		if w.puts.State(index) == quorum.Succeeded && reply.Incarnation < w.clusterMap.FindDevice(attempt.device).GetSurveyIncarnation() {
			w.puts.Reset(index)
			count++
		}
	}
	return count
}

// countAwaited returns the number of further successes at which storeCopies must look at the puts again.
func (w *extentWriter) countAwaited(durable assignment) int {
	if w.mayReturnEarly {
		return max(minFragmentCount-durable.collectSlots().count(), 1)
	}
	return len(w.attempts)
}

// canReturnEarly requires that the puts in progress meet the write rule, so that Finish fails only after a further fault.
func (w *extentWriter) canReturnEarly(durable assignment) bool {
	if !w.mayReturnEarly || durable.collectSlots().count() < minFragmentCount {
		return false
	}
	expected := w.assignAttempts(quorum.Pending)
	return expected.meetsWriteRule()
}

// leaveUnfinished makes u name the devices that the pending puts of w write to.
func (u *Upload) leaveUnfinished(w *extentWriter) {
	u.unfinished = w
	for index, attempt := range w.attempts {
		if w.puts.State(index) == quorum.Pending && !slices.Contains(u.Ref.Devices, attempt.device) {
			u.Ref.Devices = append(u.Ref.Devices, attempt.device)
		}
	}
}
