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

// ApplyChanges has a node execute the message of the other site's Sender. A reply means that it is durable.
func ApplyChanges(environment catalog.Environment, bucket *catalog.Bucket, message []byte) ([]byte, error) {
	changes, err := decodeChanges(bucket, message)
	protocol := SelectProtocol(environment.Maps.Current())
	if err = cmp.Or(err, checkReceiverProtocol(changes.Protocol, protocol)); err != nil {
		return nil, err
	}
	runtime, run := environment.Runtime, bucket.Import.Run
	request := changesRequest{ID: xxh3.HashSeed(message, uint64(run)), Bucket: bucket.ID, Run: run, Changes: changes}
	nodes, deadline := listServingNodes(environment.Maps.Current()), runtime.Now().Add(changesTimeout)
	cause := errors.New("no node is in service")
	for failureCount := 0; failureCount < min(len(nodes), maxChangesNodeCount) && runtime.Now().Before(deadline); {
		node := nodes[(int(request.ID>>32)+failureCount)%len(nodes)]
		reply, err := applyChangesMethod.Call(runtime, environment.Transport, rpc.NodePeer(uint32(node.ID)), new(request), runtime.Now().Add(callTimeout))
		switch {
		case err != nil:
			cause, failureCount = fmt.Errorf("node=%s: %w", node.Name, err), failureCount+1
		case reply.IsDone:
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
		if request.Changes.NeedsBackfill {
			return s.Controller.Report(controlapi.Report{Backfill: request.Bucket})
		}
		keys := request.Changes.Keys
		remaining := make([]*keyDeletions, len(keys))
		err := sched.TryEach(s.environment.Runtime, len(keys), maxChangedKeyConcurrency, func(index int) error {
			t := &keyTransfer{worker: w, name: keys[index].Name, history: keys[index].Versions}
			deletions := &keyDeletions{t, keys[index].Deleted}
			// The versions precede the deletions, because a key with many deletions refuses every older version.
			isComplete, err := t.applyKeyChanges(&keys[index])
			if err == nil {
				err = deletions.applyDeletions(&deletionBudget{})
			}
			if err != nil {
				return fmt.Errorf("key=%.200q: %w", keys[index].Name, err)
			}
			if len(deletions.pending) > 0 {
				remaining[index] = deletions
			}
			if !isComplete {
				w.stateMutex.Lock()
				defer w.stateMutex.Unlock()
				w.incompleteKeys = append(w.incompleteKeys, index)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return w.applyPermittedDeletions(slices.DeleteFunc(remaining, func(key *keyDeletions) bool { return key == nil }))
	})
}

// applyKeyChanges applies the versions and edits of changes. It skips only what no repetition can achieve.
func (t *keyTransfer) applyKeyChanges(changes *KeyChanges) (isComplete bool, _ error) {
	isComplete = true
	for index, version := range changes.Versions {
		var isPresent bool
		err := t.retryStep(func() error {
			isPresent = t.key.FindVersion(version) != nil
			if !isPresent {
				byteCount := min(max(version.Size, 1), maxBufferedByteCount)
				t.transferBytes.Acquire(byteCount, time.Time{})
				defer t.transferBytes.Release(byteCount)
				return t.copyVersion(index, false)
			}
			if !slices.Contains(changes.Edited, version.ID) || !t.bucket.Import.IsReplica() {
				return nil
			}
			// Equal values are written too, which fences a worker that has read others in between.
			source, err := t.source.ReadMetadata(t.name, version)
			if err != nil {
				return err
			}
			return t.key.UpdateVersion(version, source.Attributes)
		})
		switch {
		case err == nil, errors.Is(err, ErrVanished), object.GetCode(err) == object.CodeImportDeleted:
		case errors.Is(err, ErrUnreadable), classifyFailure(err) == kindConflicting:
			t.addFinding(classifyFailure(err), t.name, version.ID, err)
			isComplete = isComplete && isPresent
		default:
			return false, err
		}
	}
	return isComplete, t.retryStep(func() error {
		t.key.AbortStaleUploads()
		return nil
	})
}
