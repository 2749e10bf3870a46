package listing

import (
	"bytes"
	"fmt"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// splitByteThreshold is the size of the blocks at which a shard splits. It bounds the duration of a compaction.
	splitByteThreshold = 24 << 20
	// maxCapturedCount bounds the changes that wait for their copy. A split that exceeds it is abandoned.
	maxCapturedCount = 1 << 18
	// maxCatchUpCount bounds the rounds that copy changes before the freeze.
	maxCatchUpCount = 4
	// copyConcurrency is the limit of requests in flight to a target, which commits them together.
	copyConcurrency = 16
	// freezeTimeout bounds the copy of the last changes, during which writes wait.
	freezeTimeout = 2 * time.Second
)

// splitState is guarded by the mutex of the shard.
type splitState struct {
	isRunning bool
	// isPublished means that a Feeder or a reader has reached the shard. An unpublished target must not split or merge.
	isPublished bool
	// hasNoPredecessor means that no shard names this one as its successor.
	hasNoPredecessor bool
	// recentName is the median name of the last commit.
	recentName string
	// captureFrom is the first name of the target while a split copies, and otherwise "".
	captureFrom string
	// captured holds the acknowledged updates from captureFrom on that the target may lack.
	captured []update
}

func (s *splitState) captureChange(change update) {
	if s.captureFrom != "" && change.Name >= s.captureFrom && len(s.captured) < maxCapturedCount {
		s.captured = append(s.captured, change)
	}
}

func (s *shard) markPublishedLocked() {
	if !s.split.isPublished {
		s.split.isPublished = true
		s.scheduleTasksLocked()
	}
}

// findSplitStepLocked returns the next step of a split or a merge, or nil.
func (s *shard) findSplitStepLocked() func() error {
	switch {
	case s.failure != nil || s.split.isRunning || !s.ready.IsSet():
		return nil
	case s.header.IsNextUnmapped:
		return s.mapSuccessor
	case s.header.Target != boundary{}:
		return s.dropTarget
	case s.header.Absorbed != boundary{}:
		return s.dropAbsorbed
	case !s.split.hasNoPredecessor && (s.header.IsRetired || s.header.isSettled() && s.isEmptiedLocked()):
		return s.mergeRange
	case s.split.isPublished && !s.header.hasMovedEntries() && s.isSplitDueLocked():
		return s.splitRange
	}
	return nil
}

// isSplitDueLocked gives headroom to a shard that its last split left almost full.
func (s *shard) isSplitDueLocked() bool {
	factor := 1
	if s.header.WasLeftFull {
		factor = 2
	}
	return s.directory.entryCount >= factor*s.server.splitThreshold || s.directory.byteCount >= factor*splitByteThreshold
}

func (s *shard) scheduleSplitLocked() {
	step := s.findSplitStepLocked()
	if step == nil {
		return
	}
	s.split.isRunning = true
	s.startTaskLocked(func() {
		s.handleMaintenanceError("split or merge", step())
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.split.isRunning = false
	})
}

// chooseSplitName returns the higher of the median and the latest writes, so that ascending names
// move almost no entries. It returns "" if a compaction has shrunk the shard since the split became due.
func (s *shard) chooseSplitName() (name string, isLeftFull bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil || !s.isSplitDueLocked() {
		return "", false, s.failure
	}
	// The copy of half of an oversized shard could last until the captured changes reach their limit.
	name = s.directory.findSplitName(s.server.splitThreshold)
	if s.header.WasLeftFull {
		return name, false, nil
	}
	if s.split.recentName < s.header.Next.Name {
		name = max(name, s.split.recentName)
	}
	return name, s.directory.countEntriesBelow(name)*8 > s.directory.entryCount*7, nil
}

// splitRange moves the upper part of the range to a new shard. Nothing refers to that shard until
// one write of the header publishes it.
func (s *shard) splitRange() error {
	targetID, err := s.drawTargetID()
	if err != nil {
		return err
	}
	name, isLeftFull, err := s.chooseSplitName()
	if err != nil || name == "" {
		return err
	}
	target := boundary{name, targetID}
	if err := s.updateHeader(func(h *header) { h.Target = target }, nil); err != nil {
		return err
	}
	// No merge changes the successor of a shard that has a target.
	next := s.getHeader().Next
	observed, err := s.createTarget(target, next)
	if err != nil {
		return err
	}
	s.setCapture(name)
	defer s.setCapture("")
	copier := splitCopier{s, target, observed}
	if err := copier.copyRange(next.Name); err != nil {
		return err
	}
	s.mutex.Lock()
	s.feed.isAccepting = false
	s.split.captured = append(s.split.captured, s.listHintsLocked(name, table.EndOfNames)...)
	s.mutex.Unlock()
	defer s.resumeAccepting()
	if _, err := copier.sendCaptured(freezeTimeout); err != nil {
		return err
	}
	return s.updateHeader(func(h *header) {
		h.Next, h.Target, h.IsNextUnmapped, h.WasLeftFull, h.Compacted.End = target, boundary{}, true, isLeftFull, table.EndOfNames
	}, nil)
}

// drawTargetID fails unless the partition of the ID has a quorum, which handleListShards confirms. Once the header
// names a target, no other split starts until that partition has stored or dropped it.
func (s *shard) drawTargetID() (uint64, error) {
	id := max(s.runtime.Uint64(), rootShard+1)
	_, err := callShard(s.server.caller, listShardsMethod, shardKey{s.key.bucket, id}, s.server.makeDeadline(attemptTimeout),
		func(_ *catalog.Map, address shardAddress) (*shardRequest, error) {
			return &shardRequest{address}, s.getFailure()
		})
	return id, err
}

func (s *shard) setCapture(from string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.split.captureFrom, s.split.captured = from, nil
}

// createTarget stores the header of target, and returns an observation of its partition.
func (s *shard) createTarget(target, next boundary) (observed version.Version, _ error) {
	// The first request fails if the partition has ever reclaimed a tombstone.
	for range 2 {
		reply, err := callShard(s.server.caller, createMethod, shardKey{s.key.bucket, target.Shard}, s.server.makeDeadline(callTimeout),
			func(_ *catalog.Map, address shardAddress) (*createRequest, error) {
				return &createRequest{address, header{Lower: target.Name, Next: next}, observed}, s.getFailure()
			})
		if err != nil {
			return observed, err
		}
		observed = reply.Observed
		if reply.HasHeader {
			return observed, nil
		}
		// The observation must precede the drop of target by a later session.
		if err := s.confirmBallot(); err != nil {
			return observed, err
		}
	}
	return observed, fmt.Errorf("target shard=%d refused its header at observed=%v", target.Shard, observed)
}

// splitCopier fills the target of a split.
type splitCopier struct {
	*shard
	target boundary
	// observed is below the version of every record of target.
	observed version.Version
}

// copyRange copies the live entries below end, then most of the changes since. Tombstones stay
// behind: the target accepts from a Feeder only what was read after its publication.
func (c splitCopier) copyRange(end string) error {
	for from := c.target.Name; from < end; {
		updates, next, err := c.readEntries(from, end)
		if rpc.GetCode(err) == rpc.CodeConflict && c.getFailure() == nil && c.coordinator.IsCurrent() {
			continue
		}
		if err == nil {
			err = c.sendUpdates(updates, callTimeout)
		}
		if err != nil {
			return err
		}
		from = next
	}
	for range maxCatchUpCount {
		if count, err := c.sendCaptured(callTimeout); err != nil || count < register.MaxBatchSize {
			return err
		}
	}
	return nil
}

// readEntries returns the first live entries in [from, end), and the name at which the others start.
func (c splitCopier) readEntries(from, end string) (updates []update, next string, err error) {
	contents, err := c.takeSnapshot()
	if err != nil {
		return nil, "", err
	}
	next, byteCount := end, 0
	err = contents.iterateEntries(from, end, allViews, func(name []byte, value table.Entry) string {
		if len(updates) >= copyConcurrency*register.MaxBatchSize || byteCount >= maxBatchBytes {
			next = string(name)
			return table.EndOfNames
		}
		updates, byteCount = append(updates, update{Name: string(name), Value: bytes.Clone(value)}), byteCount+len(name)+len(value)
		return ""
	}, nil)
	return updates, next, err
}

func (c splitCopier) sendCaptured(timeout time.Duration) (int, error) {
	c.mutex.Lock()
	captured := c.split.captured
	c.split.captured = nil
	c.mutex.Unlock()
	if len(captured) >= maxCapturedCount {
		return 0, fmt.Errorf("captured_count=%d reached its limit during the copy", len(captured))
	}
	return len(captured), c.sendUpdates(captured, timeout)
}

// sendUpdates returns once updates are durable in the target.
func (c splitCopier) sendUpdates(updates []update, timeout time.Duration) error {
	for index := range updates {
		updates[index].Observed = c.observed
	}
	var batches [][]update
	for len(updates) > 0 {
		count := countUpdateBatch(updates)
		batches, updates = append(batches, updates[:count]), updates[count:]
	}
	deadline := c.server.makeDeadline(timeout)
	return sched.TryEach(c.runtime, len(batches), copyConcurrency, func(index int) error {
		reply, err := callShard(c.server.caller, feedMethod, shardKey{c.key.bucket, c.target.Shard}, deadline,
			func(_ *catalog.Map, address shardAddress) (*feedRequest, error) {
				return &feedRequest{Address: address, Updates: batches[index], IsSplitCopy: true}, c.getFailure()
			})
		if err == nil && !reply.acknowledges(c.target.Name, c.observed) {
			err = fmt.Errorf("target refused observed=%v below min_observed=%v", c.observed, reply.MinObserved)
		}
		return err
	})
}

// mapSuccessor adds the published shard to the shard map.
func (s *shard) mapSuccessor() error {
	if err := s.server.sendBoundary(putBoundaryMethod, s.key.bucket, s.getHeader().Next); err != nil {
		return err
	}
	return s.updateHeader(func(h *header) { h.IsNextUnmapped = false }, nil)
}

// dropTarget erases the target of a failed split, after a chosen header excludes its publication.
func (s *shard) dropTarget() error {
	if err := s.updateHeader(func(h *header) { h.IsTargetAbandoned = true }, nil); err != nil {
		return err
	}
	if err := s.server.dropShard(shardKey{s.key.bucket, s.getHeader().Target.Shard}); err != nil {
		return err
	}
	return s.updateHeader(func(h *header) { h.Target, h.IsTargetAbandoned = boundary{}, false }, nil)
}
