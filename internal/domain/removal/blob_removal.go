package removal

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// commitBatchSize bounds the candidates of one commit, which delays all puts of the device.
	commitBatchSize = 64
	// maxCommittingCount bounds those of all commits in progress. Each costs an index lookup, for which
	// the client writes of the same group wait.
	maxCommittingCount = 256
)

// removeBlobs moves blobs to the trash or, for JobTrash, out of it.
func (r *removal) removeBlobs() error {
	targets := r.request.Plan.Targets
	inspections := make([]*inspection, len(targets))
	sched.ForEach(r.Runtime, len(targets), evidenceConcurrency, func(index int) {
		if d, placement, err := r.checkTarget(targets[index]); err == nil {
			inspections[index] = &inspection{removal: r, holder: d.ID, device: d, placement: placement}
			inspections[index].collectEvidence(targets[index].Blobs)
		}
	})
	inspections = slices.DeleteFunc(inspections, func(i *inspection) bool { return i == nil })
	r.raiseAllFences(inspections)
	volumes := bucketVolumes{}
	for _, i := range inspections {
		i.restoreCandidates()
		for _, c := range i.candidates {
			switch {
			case c.finding == findingRemove && c.isTrashed() && !i.isTrashDue(c):
				c.finding = findingUnknown
				r.markUnsettled(i.placement.Partition)
			case c.finding == findingRemove:
				volumes.addObject(c.Owner.Bucket(), 0)
			case c.finding != findingKeep:
				r.markUnsettled(i.placement.Partition)
			}
		}
	}
	return r.withPermit(controlapi.RemovalRedundant, volumes, func(permit controlapi.Permit) error {
		committing := sched.NewSemaphore(r.Runtime, maxCommittingCount)
		return r.commitEach(len(inspections), func(index int) error { return inspections[index].removeCandidates(permit, committing) })
	})
}

// commitEach runs count commits concurrently, so that they share disk syncs. It logs one refusal for all.
func (r *removal) commitEach(count int, commit func(index int) error) error {
	err := sched.TryEach(r.Runtime, count, commitConcurrency, commit)
	if isRefusal(err) {
		r.recordRefusal(Entry{}, err)
	}
	return err
}

func (r *removal) raiseAllFences(inspections []*inspection) {
	r.raiseFences(inspections, controlapi.RemovalRedundant)
	r.raiseFences(inspections, controlapi.RemovalOrphan)
	r.raiseFences(inspections, controlapi.RemovalPacedOrphan)
}

// raiseFences turns the candidates that need a fence under a permit of class into garbage.
// After any failure they keep their finding, and so stay.
func (r *removal) raiseFences(inspections []*inspection, class controlapi.RemovalClass) {
	selections := make([][]*candidate, len(inspections))
	var fences []*candidate
	for index, i := range inspections {
		selections[index] = slices.DeleteFunc(i.selectCandidates(findingNeedsFence), func(c *candidate) bool { return c.classifyFence() != class })
		fences = append(fences, selectLatestUploads(selections[index])...)
	}
	var wasPermitted bool
	if class != controlapi.RemovalRedundant {
		wasPermitted = r.raiseOrphanFences(class, fences)
	} else {
		wasPermitted = len(fences) > 0 && r.raiseFenceBatch(class, fences) == nil
	}
	if wasPermitted {
		sched.ForEach(r.Runtime, len(inspections), evidenceConcurrency, func(index int) {
			inspections[index].classifyCandidates(selections[index])
		})
	}
}

// raiseFenceBatch raises fences under one permit of class.
func (r *removal) raiseFenceBatch(class controlapi.RemovalClass, fences []*candidate) error {
	volumes := bucketVolumes{}
	for _, c := range fences {
		volumes.addObject(c.Owner.Bucket(), c.sumExtentSizes())
	}
	return r.withPermit(class, volumes, func(permit controlapi.Permit) error {
		sched.ForEach(r.Runtime, len(fences), 2*commitConcurrency, func(index int) {
			c := fences[index]
			if r.checkCommit(permit) != nil {
				return
			}
			// The read that follows shows whether the update was applied. Only the first holder of a blob is charged.
			wasAlreadyRaised, err := r.Records.RaiseFence(c.Owner, c.headers[0].Origin)
			// This refusal has no effect, and repeats for as long as a second primary is absent.
			if rpc.GetCode(err) == rpc.CodeUnreachable {
				return
			}
			if !wasAlreadyRaised || c.isAlwaysCharged {
				r.markUsed(c.Owner.Bucket(), c.sumExtentSizes())
			}
		})
		return nil
	})
}

// selectLatestUploads returns one candidate for each owner and class, whose fence excludes the others too.
func selectLatestUploads(candidates []*candidate) []*candidate {
	compareFences := func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.headers[0].Origin.Class, b.headers[0].Origin.Class))
	}
	sorted := slices.SortedFunc(slices.Values(candidates), func(a, b *candidate) int {
		return cmp.Or(compareFences(a, b), b.headers[0].Origin.UploadStartVersion.Compare(a.headers[0].Origin.UploadStartVersion))
	})
	var selected []*candidate
	for _, c := range sorted {
		if len(selected) == 0 || compareFences(selected[len(selected)-1], c) != 0 {
			c.earlierPartsSize, selected = 0, append(selected, c)
		} else if c.headers[0].Origin.Upload != nil || c.anchor != nil {
			selected[len(selected)-1].earlierPartsSize += c.sumExtentSizes()
		}
	}
	return selected
}

// selectTrashQueue lets only what clients have replaced, deleted or failed to write leave the trash early.
func (i *inspection) selectTrashQueue(c *candidate) trashQueue {
	switch {
	case c.reason == ReasonAbandoned, c.reason == ReasonGarbage && i.abandoned[c.ID]:
		return abandonedQueue
	case c.reason == ReasonGarbage, c.reason == ReasonFinishedBucket:
		return retiredQueue
	}
	return retainedQueue
}

func (i *inspection) isTrashDue(c *candidate) bool {
	return hasRetentionPassed(i.m, c.headers[0].TrashedAt, i.device.getTrashRetention(i.m, i.selectTrashQueue(c)), i.clusterTime)
}

func (i *inspection) makeAddress(c *candidate, header *blob.Header) blob.Address {
	return blob.Address{Partition: i.placement.Partition, Owner: c.Owner, CopyID: header.CopyID()}
}

func (i *inspection) setTrashedAt(batch *storage.Batch, c *candidate, trashedAt int64) {
	for _, header := range c.headers {
		key := i.makeAddress(c, &header).StorageKey()
		header.TrashedAt = trashedAt
		batch.SetBlobHeader(key, blob.EncodeHeader(key, &header))
	}
}

// restoreCandidates takes the copies that have failed their second removal out of the trash. Adding a
// copy needs no permit.
func (i *inspection) restoreCandidates() {
	var entries []Entry
	batch := &storage.Batch{UsesReserve: true}
	for _, c := range i.candidates {
		if c.finding == findingKeep && c.isTrashed() {
			i.setTrashedAt(batch, c, 0)
			entries = append(entries, i.makeEntry(c, ActionRestored))
		}
	}
	if len(entries) == 0 {
		return
	}
	i.OnRestoredCopy(i.device.ID, i.placement.Partition)
	if i.device.commitWithLog(batch, entries) != nil {
		i.markUnsettled(i.placement.Partition)
	}
}

func (i *inspection) removeCandidates(permit controlapi.Permit, committing *sched.Semaphore) error {
	for candidates := range slices.Chunk(i.selectCandidates(findingRemove), commitBatchSize) {
		committing.Acquire(int64(len(candidates)), time.Time{})
		err := i.commitRemoval(permit, candidates)
		committing.Release(int64(len(candidates)))
		if err != nil {
			return err
		}
	}
	return nil
}

func (i *inspection) commitRemoval(permit controlapi.Permit, candidates []*candidate) error {
	var entries []Entry
	var commitErr error
	committed := i.Runtime.NewSignal()
	err := i.device.Disk.Blobs.CommitRemoval(func(batch *storage.Batch) error {
		entries = i.buildRemoval(batch, candidates)
		if err := i.checkCommit(permit); err != nil {
			return err
		}
		i.device.appendLog(batch, entries)
		return nil
	}, func(err error) { commitErr = err; committed.Notify() })
	if err != nil {
		return err
	}
	committed.Wait(time.Time{})
	if commitErr != nil {
		return commitErr
	}
	i.countEntries(entries)
	i.addToResult(len(entries), 0)
	return nil
}

// buildRemoval is the only function that moves a blob to the trash or frees its bytes.
func (i *inspection) buildRemoval(batch *storage.Batch, candidates []*candidate) []Entry {
	var trashed [trashQueueCount]trashValue
	var finishedBucket catalog.BucketID
	entries, now := make([]Entry, 0, len(candidates)), i.Maps.ClusterTime().UnixMilli()
	for _, c := range candidates {
		// The records outlast these copies, and a restore may drop the catalog entry that explains that.
		if c.reason == ReasonFinishedBucket && c.Owner.Bucket() != finishedBucket {
			finishedBucket = c.Owner.Bucket()
			jobs.AddEvidence(batch, catalog.BucketEvidence{Bucket: finishedBucket, IsFinished: true})
		}
		switch {
		case !i.isCandidateUnchanged(c):
			i.markUnsettled(i.placement.Partition)
		case c.isTrashed():
			for index := range c.headers {
				batch.DeleteBlob(i.makeAddress(c, &c.headers[index]).StorageKey())
			}
			entries = append(entries, i.makeEntry(c, ActionRemoved))
		default:
			i.setTrashedAt(batch, c, now)
			if c.reason == ReasonSurplus {
				i.device.Disk.Blobs.RecordSurplusRemoval(i.placement.Partition)
			}
			i.addToTrashValue(&trashed[i.selectTrashQueue(c)], c)
			entries = append(entries, i.makeEntry(c, ActionTrashed))
		}
	}
	for queue := range trashQueueCount {
		if len(trashed[queue].Blobs) > 0 {
			batch.Set(queue.makeKey(now, i.Runtime.Uint64()), i.encodeTrashValue(&trashed[queue]))
		}
	}
	return entries
}

// isCandidateUnchanged reads the headers again only for a surplus copy, because garbage stays garbage.
func (i *inspection) isCandidateUnchanged(c *candidate) bool {
	for index := range c.headers {
		seen := &c.headers[index]
		current, hasPendingPut := seen, i.device.Disk.Blobs.HasPendingPut(seen.CopyID())
		if c.reason == ReasonSurplus {
			header, err := i.device.Disk.Blobs.ReadHeader(i.makeAddress(c, seen))
			current = &header
			if err != nil && rpc.GetCode(err) != rpc.CodeCorrupt {
				return false
			}
		}
		if !isCopyUnchanged(seen, current, hasPendingPut) {
			return false
		}
	}
	return true
}
