package register

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
)

// An absent primary prevents checkpoints for any time. So that a merge or a recovery need not compare all changes since then, each
// replica stores which of them are chosen, which are fed, and which it has accepted itself. That needs rpc.GateStoredProgress.
//
// Invariant: a storedProgress follows, in the order of commits, every accept that it names. So it is also true on an image of the disk.

const (
	// progressStoreInterval is the minimum number of proposals that a replica accepts between two writes of its storedProgress.
	progressStoreInterval = 64
	// maxAcceptedSpanCount bounds replica.accepted. Forgetting a span only costs a scan of its changes.
	maxAcceptedSpanCount = 512
	progressTag          = 'p'
)

func makeProgressKey(partition ring.PartitionID) []byte {
	return appendPartitionPrefix([]byte{storage.PrefixNode}, progressTag, partition)
}

// storeProgressLocked adds the storedProgress to the batch of request when that is due. The interval grows with its size.
func (r *replica) storeProgressLocked(batch *replicaBatch, request *acceptRequest) {
	if len(request.Spans) == 0 {
		return
	}
	r.unstoredProposalCount += len(request.Proposals)
	if r.unstoredProposalCount >= progressStoreInterval+len(r.accepted)+len(r.progress.ChosenThrough) {
		stored := &storedProgress{Incarnation: r.device.Incarnation, Progress: r.progress, Accepted: r.accepted}
		batch.Set(makeProgressKey(r.partition), encodeState(stored))
		r.unstoredProposalCount = 0
	}
}

// recordAcceptedLocked follows the durable commit of an accept with the given acceptRequest.Spans.
func (r *replica) recordAcceptedLocked(spans []versionSpan) {
	for _, span := range spans {
		r.accepted.addSpan(span)
	}
	if len(r.accepted) > maxAcceptedSpanCount {
		r.accepted.dropShortest()
	}
}

// loadProgress follows loadLoss. A damaged disk may have lost a record that it had accepted before that loss.
func (d *device) loadProgress() error {
	lower, upper := []byte{storage.PrefixNode, progressTag}, []byte{storage.PrefixNode, progressTag + 1}
	return iterateStore(d.Store, lower, upper, func(key, value []byte) (bool, error) {
		var stored storedProgress
		if err := decodeState("progress", value, &stored); err != nil {
			return false, err
		}
		r := d.getReplica(parsePartition(key[1:]))
		r.progress = stored.Progress
		if d.storedLossIncarnation <= stored.Incarnation {
			r.accepted = stored.Accepted
		}
		r.dropCheckpointedProgressLocked()
		return true, nil
	})
}

func (r *replica) dropCheckpointedProgressLocked() {
	r.progress.dropThrough(r.state.Markers.Floor)
	r.accepted.dropThrough(r.state.Markers.Floor)
}
