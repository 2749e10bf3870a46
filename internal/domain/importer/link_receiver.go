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
	// maxOvertakingChangeCount is far below the newer versions that a record holds, and the deletions that a mark lists.
	maxOvertakingChangeCount = 64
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
	protocol := SelectProtocol(environment.Maps.Current())
	if err = cmp.Or(err, checkReceiverProtocol(changes.Protocol, protocol)); err != nil {
		return nil, err
	}
	runtime, run := environment.Runtime, bucket.Import.Run
	request := changesRequest{ID: xxh3.HashSeed(message, uint64(run)), Bucket: bucket.ID, Run: run, Changes: changes}
	if environment.Maps.Current().ClusterVersion.Permits(rpc.GateLinkAccess) {
		request.AccessKeyID, request.BucketRevision = accessKeyID, bucket.Revision
		request.ID = xxh3.HashStringSeed(accessKeyID, request.ID+uint64(bucket.Revision))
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
		case reply.IsDone && changes.Protocol == BaseProtocol && reply.hasFailedKeys():
			// That Sender would discard the events of those keys.
			return nil, machine.NewError(object.CodeServiceUnavailable, "%s", cmp.Or(reply.listCauses()...))
		case reply.IsDone, changes.Protocol != BaseProtocol && isOverdue:
			reply.Protocol = protocol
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
			t := &keyTransfer{worker: w, name: keys[index].Name, history: keys[index].Versions, attemptCount: changesAttemptCount}
			// The versions precede the deletions, because a key with many deletions refuses every older version.
			isFinished := t.applyKeyChanges(index, &keys[index])
			remaining[index] = newKeyDeletions(t, &keys[index])
			if !isFinished && len(keys[index].Deleted) > maxOvertakingChangeCount {
				remaining[index].deferDeletions(errEarlierVersionWaits)
			}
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
// error shows whether its cause will end. It copies no version above an absent one that so many changes follow that it could lose its position.
func (t *keyTransfer) applyKeyChanges(keyIndex int, changes *KeyChanges) (isFinished bool) {
	isWaiting, firstAbsentIndex := false, len(changes.Versions)
	for index, version := range changes.Versions {
		if isWaiting && !changes.isEdited(version) {
			continue
		}
		mayBeAbsent := true
		err := t.retryStep(func() error {
			mayBeAbsent = t.key.FindVersion(version) == nil
			// An edit can enlarge a descriptor, so it needs space like a copy.
			isFull := !t.key.CanInsertBelow(changes.Versions[firstAbsentIndex:])
			isWaiting = isWaiting || isFull
			if isFull || mayBeAbsent && isWaiting {
				return nil
			}
			if mayBeAbsent {
				byteCount := min(max(version.Size, 1), maxBufferedByteCount)
				t.transferBytes.Acquire(byteCount, time.Time{})
				defer t.transferBytes.Release(byteCount)
				return t.copyVersion(index, false)
			}
			if !changes.isEdited(version) {
				return nil
			}
			// Equal values are written too, which fences a worker that has read others in between.
			source, err := t.source.ReadMetadata(t.name, version)
			if err != nil {
				return err
			}
			err = t.key.UpdateVersion(version, source)
			if firstAbsentIndex < index {
				// CanInsertBelow needs the new size of the descriptor.
				t.key = nil
			}
			return err
		})
		// The deletion of such a version is a later change, which follows in one of the two queues.
		isDeleted := errors.Is(err, ErrVanished) || object.GetCode(err) == object.CodeImportDeleted && !t.bucket.Import.IsReplica()
		if err == nil || isDeleted {
			continue
		}
		t.reportFailedVersion(keyIndex, version.ID, err)
		t.attemptCount = 1
		hasPosition := !slices.Contains([]object.Code{object.CodeImportConflict, object.CodeImportDeleted}, object.GetCode(err))
		if mayBeAbsent && hasPosition {
			firstAbsentIndex = min(firstAbsentIndex, index)
			overtakingCount := max(len(changes.Versions)-index-1, len(changes.Deleted))
			isWaiting = isWaiting || changes.LaterChangeCount > 0 || overtakingCount > maxOvertakingChangeCount
		}
	}
	if isWaiting {
		t.reportWaitingKey(keyIndex)
		return false
	}
	t.attemptCount = changesAttemptCount
	// A later message or run aborts the uploads if the key cannot be read now.
	_ = t.retryStep(func() error {
		t.key.AbortStaleUploads()
		return nil
	})
	return true
}

var errEarlierVersionWaits = errors.New("an earlier version of the key has not arrived")

// reportFailedVersion makes only the first failure of a key a finding.
func (t *keyTransfer) reportFailedVersion(keyIndex int, id object.VersionID, cause error) {
	t.stateMutex.Lock()
	defer t.stateMutex.Unlock()
	if !slices.Contains(t.incompleteKeys, keyIndex) {
		t.incompleteKeys = append(t.incompleteKeys, keyIndex)
		t.report.addReport(makeFindingReport(classifyFailure(cause), t.name, id, cause))
	}
}

func (t *keyTransfer) reportWaitingKey(keyIndex int) {
	t.stateMutex.Lock()
	defer t.stateMutex.Unlock()
	t.waitingKeys = append(t.waitingKeys, keyIndex)
}

func (t *keyTransfer) reportFailedDeletion(id object.VersionID, cause error) {
	t.stateMutex.Lock()
	defer t.stateMutex.Unlock()
	t.failedDeletions = append(t.failedDeletions, change{t.name, string(id)})
	t.report.addReport(makeFindingReport(kindExtra, t.name, id, fmt.Errorf("delete the version: %w", cause)))
}

func (r *batchReply) hasFailedKeys() bool { return len(r.IncompleteKeys)+len(r.FailedDeletions) > 0 }

func (r *batchReply) listCauses() (causes []string) {
	for _, finding := range r.Report.Findings {
		causes = append(causes, fmt.Sprintf("key=%.200q version_id=%s: %s", finding.Name, finding.VersionID, finding.Message))
	}
	return causes
}
