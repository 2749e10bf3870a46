package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/transport/rpc"
)

const (
	// changesTimeout is the time after which ApplyChanges asks for a repetition, which joins the same worker.
	changesTimeout = 20 * time.Second
	// maxChangesNodeCount bounds the nodes on which one call of ApplyChanges tries its message.
	maxChangesNodeCount = 3
	// changesAttemptCount bounds the attempts at one change. The Sender repeats a key that fails without delaying the others.
	changesAttemptCount = 2
	// sampleSize bounds the time that a key with many failing versions takes from the others. keyTransfer.shouldCopy describes it.
	sampleSize = 16
	// A node transfers versions of up to maxTransferByteCount at a time. A larger one than maxBufferedByteCount is streamed, and counts as that.
	maxTransferByteCount = 512 << 20
	maxBufferedByteCount = 16 << 20
)

// decodeChanges refuses a message of a Sender that names no link of bucket, or that bucket does not accept now.
func decodeChanges(bucket *catalog.Bucket, message []byte) (changes Changes, _ error) {
	_, err := changes.UnmarshalMsg(message)
	switch link := bucket.Import.FindLink(); {
	case err != nil:
		return changes, machine.NewError(object.CodeInvalidRequest, "the body is no message of another site")
	case link == nil || link.ID != changes.Link:
		return changes, machine.NewError(object.CodeInvalidBucketState, "bucket=%q is not linked to the sender", bucket.Name)
	case !bucket.Import.AcceptsWrites():
		return changes, machine.NewError(object.CodeInvalidBucketState, "bucket=%q accepts no changes until `ringstore replication failback`",
			bucket.Name)
	}
	return changes, nil
}

// ApplyChanges has a node execute the message of the other site's Sender. A reply with IsDone means that all is durable,
// except for the keys that it names. Without IsDone it asks for the same message again.
func ApplyChanges(environment catalog.Environment, bucket *catalog.Bucket, accessKeyID string, message []byte) ([]byte, error) {
	changes, err := decodeChanges(bucket, message)
	if err = cmp.Or(err, checkSenderProtocol(changes.Protocol), checkReceiverProtocol(changes.Protocol, Protocol1)); err != nil {
		return nil, err
	}
	runtime, run := environment.Runtime, bucket.Import.Run
	request := changesRequest{
		ID:     xxh3.HashStringSeed(accessKeyID, xxh3.HashSeed(message, uint64(run))+uint64(bucket.Revision)),
		Bucket: bucket.ID, Run: run, Changes: changes, AccessKeyID: accessKeyID, BucketRevision: bucket.Revision,
	}
	nodes, deadline := listServingNodes(environment.Maps.Current()), runtime.Now().Add(changesTimeout)
	cause := errors.New("no node is in service")
	for failureCount, isOverdue := 0, false; failureCount < min(len(nodes), maxChangesNodeCount) && !isOverdue; {
		node := nodes[(int(request.ID>>32)+failureCount)%len(nodes)]
		reply, err := applyChangesMethod.Call(runtime, environment.Transport, rpc.NodePeer(uint32(node.ID)), new(request), runtime.Now().Add(callTimeout))
		isOverdue = !runtime.Now().Before(deadline)
		switch {
		case err != nil:
			cause, failureCount = fmt.Errorf("node=%s: %w", node.Name, err), failureCount+1
		case reply.IsDone, isOverdue:
			reply.Protocol = Protocol1
			return reply.MarshalMsg(nil)
		default:
			cause = fmt.Errorf("node=%s is still transferring, at byte_count=%d", node.Name, reply.Report.Counts.ByteCount)
		}
	}
	return nil, machine.NewError(object.CodeServiceUnavailable, "%v", cause)
}

func (s *Server) handleApplyChanges(_ rpc.Peer, request *changesRequest) (*batchReply, error) {
	return s.pollWorker(&batchRequest{ID: request.ID, Bucket: request.Bucket, Run: request.Run}, func(w *worker) error {
		if request.AccessKeyID != "" {
			w.sender = senderAuthorizer{request}
		}
		if err := w.checkActive(); err != nil {
			return err
		}
		if request.Changes.NeedsBackfill {
			return s.Controller.Report(controlapi.Report{Backfill: request.Bucket})
		}
		keys := request.Changes.Keys
		remaining := make([]*keyDeletions, len(keys))
		err := sched.TryEach(s.environment.Runtime, len(keys), maxChangedKeyConcurrency, func(index int) error {
			history := slices.Concat(keys[index].Versions, keys[index].LaterWrite)
			t := &keyTransfer{worker: w, name: keys[index].Name, history: history, attemptCount: changesAttemptCount}
			// The versions precede the deletions, because a key with many deletions refuses every older delete marker.
			lacksMarker := t.applyKeyChanges(index, &keys[index])
			remaining[index] = newKeyDeletions(t, &keys[index])
			if lacksMarker {
				remaining[index].deferDeletions(errEarlierMarkerWaits)
			}
			remaining[index].checkMissedWrite(index)
			remaining[index].applyDeletions(&deletionBudget{})
			return w.checkActive()
		})
		if err != nil {
			return err
		}
		w.applyPermittedDeletions(remaining)
		return w.checkActive()
	})
}

func (c *KeyChanges) isEdited(version object.SourceVersion) bool {
	return !version.IsDeleteMarker && (slices.Contains(c.Edited, version.ID) || machine.HasPendingEdit(c.PendingEdits, new(version.MakeDescriptor())))
}

// applyKeyChanges applies the versions and edits of changes, which has keyIndex in its message. It reports each failure, because no
// error shows whether its cause will end. lacksMarker means that a delete marker has failed for a transient cause.
func (t *keyTransfer) applyKeyChanges(keyIndex int, changes *KeyChanges) (lacksMarker bool) {
	failureCount, followsCopy := 0, false
	for index, version := range changes.Versions {
		shouldCopy, isCopied := followsCopy || t.shouldCopy(index, failureCount), false
		err := t.retryStep(func() error {
			switch isAbsent := t.key.FindVersion(version) == nil; {
			case isAbsent && shouldCopy:
				isCopied = true
				byteCount := min(max(version.Size, 1), maxBufferedByteCount)
				t.transferBytes.Acquire(byteCount, time.Time{})
				defer t.transferBytes.Release(byteCount)
				return t.copyVersion(index, false)
			case isAbsent || !changes.isEdited(version):
				return nil
			}
			// Equal values are written too, which fences a worker that has read others in between.
			source, err := t.source.ReadMetadata(t.name, version)
			if err != nil {
				return err
			}
			return t.key.UpdateVersion(version, source)
		})
		followsCopy = isCopied && err == nil
		// The deletion of such a version is a later change, which follows in one of the two queues.
		isDeleted := errors.Is(err, ErrVanished) || object.GetCode(err) == object.CodeImportDeleted && !t.bucket.Import.IsReplica()
		if err == nil || isDeleted {
			continue
		}
		t.reportFailedVersion(keyIndex, version.ID, err)
		t.attemptCount, failureCount = 1, failureCount+1
		lacksMarker = lacksMarker || version.IsDeleteMarker && isTransient(err)
		if t.key == nil && t.openKey() != nil {
			// No other version of the key can succeed now, and the later ones may include a delete marker.
			return true
		}
	}
	t.attemptCount = changesAttemptCount
	var id object.VersionID
	err := t.retryStep(func() (err error) {
		id, err = t.key.CheckRetaggedExpiries(changes.RetaggedExpiries)
		return cmp.Or(t.key.FinishWrites(), err)
	})
	if err != nil {
		t.reportFailedVersion(keyIndex, id, err)
	}
	return lacksMarker
}

// shouldCopy is true until sampleSize versions of the key have failed. It then selects the delete markers, as many of the newest
// versions, and about as many at random, so that each version has its turn in some repetition of the message.
func (t *keyTransfer) shouldCopy(index, failureCount int) bool {
	count := len(t.history)
	return failureCount < sampleSize || t.history[index].IsDeleteMarker || index >= count-sampleSize ||
		t.environment.Runtime.Uint64()%uint64(count) < sampleSize
}

var errEarlierMarkerWaits = errors.New("an earlier change of the key has not arrived")

// reportFailedVersion makes only the first failure of a key a finding.
func (t *keyTransfer) reportFailedVersion(keyIndex int, id object.VersionID, cause error) {
	t.stateMutex.Lock()
	defer t.stateMutex.Unlock()
	if !slices.Contains(t.incompleteKeys, keyIndex) {
		t.incompleteKeys = append(t.incompleteKeys, keyIndex)
		t.report.addReport(makeFindingReport(classifyFailure(cause), t.name, id, cause))
	}
}

func (t *keyTransfer) reportFailedDeletion(id object.VersionID, cause error) {
	t.stateMutex.Lock()
	defer t.stateMutex.Unlock()
	t.failedDeletions = append(t.failedDeletions, change{t.name, string(id)})
	t.report.addReport(makeFindingReport(kindExtra, t.name, id, fmt.Errorf("delete the version: %w", cause)))
}

func (r *Report) listCauses() (causes []string) {
	for _, finding := range r.Findings {
		causes = append(causes, fmt.Sprintf("key=%.200q version_id=%s: %s", finding.Name, finding.VersionID, finding.Message))
	}
	return causes
}
