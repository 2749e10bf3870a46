package listing

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
	"ringstore/internal/version"
)

const (
	// splitRetryDelay is the mean delay after a failed step of a split.
	splitRetryDelay = 2 * time.Second
	// maxCapturedCount bounds the changes that wait for their copy. A split that exceeds it is abandoned.
	maxCapturedCount = 1 << 18
	// maxCatchUpCount bounds the rounds that copy changes before the freeze.
	maxCatchUpCount = 8
)

// splitState is guarded by the mutex of the shard.
type splitState struct {
	isRunning bool
	// isPublished means that a Feeder has reached the shard. An unpublished target must not split.
	isPublished bool
	// recentName is the highest name of the last commit.
	recentName string
	// captureFrom is the first name of the target while a split copies, and otherwise "".
	captureFrom string
	// captured holds the committed changes from captureFrom on that the target may lack.
	captured []update
}

func (s *splitState) captureChange(name string, value entry) {
	if s.captureFrom != "" && name >= s.captureFrom && len(s.captured) < maxCapturedCount {
		s.captured = append(s.captured, update{Name: name, Value: value})
	}
}

// findSplitStepLocked returns the next step of the split task, or nil.
func (s *shard) findSplitStepLocked() func() error {
	switch {
	case s.failure != nil:
		return nil
	case s.header.HasLeftovers:
		return s.removeLeftovers
	case s.header.Target != boundary{}:
		return s.dropTarget
	case s.split.isPublished && s.segments.total.liveCount >= s.getSplitThresholdLocked():
		return s.splitRange
	}
	return nil
}

// getSplitThresholdLocked gives headroom to a shard that its last split left almost full, and to
// one that is too congested for the extra writes.
func (s *shard) getSplitThresholdLocked() int {
	threshold := s.server.splitThreshold
	if s.header.WasLeftFull {
		threshold *= 2
	}
	if len(s.pending) >= congestionThreshold {
		threshold *= 2
	}
	return threshold
}

// scheduleSplit starts the split task if it has work. After loadState, only that task changes the header.
func (s *shard) scheduleSplit() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.split.isRunning {
		return
	}
	step := s.findSplitStepLocked()
	if step == nil {
		return
	}
	s.split.isRunning = true
	s.runtime.Go(func() {
		if err := step(); err != nil && !s.leader.IsCurrent() {
			s.closeWithError(rpc.Errorf(rpc.CodeNotLeader, "ballot=%v of %v has ended", s.ballot, s.key))
		} else if rpc.GetCode(err) == rpc.CodeNotFound {
			s.closeWithError(err)
		} else if err != nil {
			slog.Warn("listing shard split failed", "bucket_id", s.key.bucket, "shard", s.key.id, "error", err)
			s.runtime.Sleep(sched.Jitter(s.runtime, splitRetryDelay))
		}
		s.mutex.Lock()
		s.split.isRunning = false
		s.mutex.Unlock()
		s.scheduleSplit()
	})
}

// updateHeader applies change unless another session has written the header. A failure has an
// unknown outcome, and so ends the session.
func (s *shard) updateHeader(change func(next *header)) error {
	expected := s.getHeader()
	next := expected
	change(&next)
	result, err := s.modifyHeader(func(stored header) header {
		if stored == expected {
			return next
		}
		return stored
	})
	if err == nil && result != next {
		err = rpc.Errorf(rpc.CodeConflict, "another session changed the header of %v", s.key)
	}
	if err != nil {
		s.closeWithError(err)
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.header = next
	return nil
}

// chooseSplitName returns the first live name above both the median and the latest writes, or else
// the last live name. Ascending names therefore move almost no entries.
func (s *shard) chooseSplitName() (string, error) {
	var chosen []byte
	owned := s.getHeader()
	if err := s.runAfterCommit(nil); err != nil {
		return "", err
	}
	s.mutex.Lock()
	// The copy of half of an oversized shard would last until the captured changes reach their limit.
	from, offset := s.segments.findSplitEntry(s.server.splitThreshold)
	recentName := owned.Lower
	if !owned.WasLeftFull {
		recentName = max(s.split.recentName, owned.Lower)
	}
	if recent := s.segments.segments[s.segments.findIndex(recentName)]; recent.lower > from && recent.liveCount > 0 {
		from, offset = recent.lower, 0
	}
	s.mutex.Unlock()
	err := s.iterateEntries(from, owned.Next.Name, func(name string, value entry) string {
		if value.isTombstone() {
			return ""
		}
		chosen = append(chosen[:0], name...)
		if offset--; offset < 0 && name > recentName {
			return endOfNames
		}
		return ""
	})
	if err == nil && string(chosen) <= owned.Lower {
		err = fmt.Errorf("no live entry above lower=%q", owned.Lower)
	}
	return string(chosen), err
}

// splitRange moves the upper part of the range to a new shard. Nothing refers to that shard until
// one write of the header publishes it.
func (s *shard) splitRange() error {
	name, err := s.chooseSplitName()
	if err != nil {
		return err
	}
	target, next := boundary{name, max(s.runtime.Uint64(), rootShard+1)}, s.getHeader().Next
	if err := s.updateHeader(func(h *header) { h.Target = target }); err != nil {
		return err
	}
	created, err := s.server.createShard(s.key.bucket, target, next)
	if err != nil {
		return err
	}
	s.setCapture(name)
	defer s.setCapture("")
	copier := splitCopier{s, target, created.Observed}
	if err := copier.copyRange(next.Name); err != nil {
		return err
	}
	s.mutex.Lock()
	s.isAccepting = false
	s.mutex.Unlock()
	defer s.resumeAccepting()
	return s.runAfterCommit(copier.publishTarget)
}

func (s *shard) setCapture(from string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.split.captureFrom, s.split.captured = from, nil
}

// createShard stores the header of the shard that starts at start, unless it has one.
func (c caller) createShard(bucket catalog.BucketID, start, next boundary) (*createReply, error) {
	return callShard(c, createMethod, shardKey{bucket, start.Shard}, c.makeDeadline(callTimeout), func(_ *catalog.Map, address shardAddress) (*createRequest, error) {
		return &createRequest{address, header{Lower: start.Name, Next: next}}, nil
	})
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
	if err := c.runAfterCommit(nil); err != nil {
		return err
	}
	for from := c.target.Name; from < end; {
		var updates []update
		lower, byteCount := from, 0
		from = end
		err := c.iterateEntries(lower, end, func(name string, value entry) string {
			if len(updates) >= commitConcurrency*register.MaxBatchSize || byteCount >= maxBatchBytes {
				from = strings.Clone(name)
				return endOfNames
			}
			if !value.isTombstone() {
				updates, byteCount = append(updates, update{Name: strings.Clone(name), Value: bytes.Clone(value)}), byteCount+len(value)
			}
			return ""
		})
		if err == nil {
			err = c.sendUpdates(updates)
		}
		if err != nil {
			return err
		}
	}
	for range maxCatchUpCount {
		if count, err := c.sendCaptured(); err != nil || count < register.MaxBatchSize {
			return err
		}
	}
	return nil
}

func (c splitCopier) sendCaptured() (int, error) {
	c.mutex.Lock()
	captured := c.split.captured
	c.split.captured = nil
	c.mutex.Unlock()
	if len(captured) >= maxCapturedCount {
		return 0, fmt.Errorf("captured_count=%d reached its limit during the copy", len(captured))
	}
	return len(captured), c.sendUpdates(captured)
}

// sendUpdates returns once updates are durable in the target.
func (c splitCopier) sendUpdates(updates []update) error {
	for index := range updates {
		updates[index].Observed = c.observed
	}
	batches, deadline := splitIntoBatches(updates), c.server.makeDeadline(callTimeout)
	return sched.TryEach(c.runtime, len(batches), commitConcurrency, func(index int) error {
		reply, err := callShard(c.server.caller, feedMethod, shardKey{c.key.bucket, c.target.Shard}, deadline, func(_ *catalog.Map, address shardAddress) (*feedRequest, error) {
			return &feedRequest{Address: address, Updates: batches[index], IsSplitCopy: true}, c.getFailure()
		})
		if err == nil && !reply.acknowledges(c.target.Name, c.observed) {
			err = fmt.Errorf("target refused observed=%v below min_observed=%v", c.observed, reply.MinObserved)
		}
		return err
	})
}

// publishTarget runs on the commit task, while no update is pending or accepted.
func (c splitCopier) publishTarget() error {
	if _, err := c.sendCaptured(); err != nil {
		return err
	}
	isLeftFull := c.segments.countLiveBelow(c.target.Name)*8 > c.segments.total.liveCount*7 && !c.getHeader().WasLeftFull
	if err := c.updateHeader(func(h *header) {
		*h = header{Lower: h.Lower, Next: c.target, HasLeftovers: true, WasLeftFull: isLeftFull}
	}); err != nil {
		return err
	}
	c.mutex.Lock()
	c.segments.truncateAt(c.target.Name)
	c.split.recentName = ""
	c.mutex.Unlock()
	err := c.recountSegments()
	if err != nil {
		c.closeWithError(err)
	}
	return err
}

// removeLeftovers adds the published shard to the shard map, and erases the entries that it took over.
func (s *shard) removeLeftovers() error {
	next := s.getHeader().Next
	_, err := callShard(s.server.caller, putBoundaryMethod, shardKey{s.key.bucket, rootShard}, s.server.makeDeadline(callTimeout),
		func(_ *catalog.Map, address shardAddress) (*boundaryRequest, error) {
			return &boundaryRequest{address, next}, s.getFailure()
		})
	if err != nil {
		return err
	}
	if err := s.eraseRange(s.prefix+catalog.Key(next.Name), s.prefix+endOfNames); err != nil {
		return err
	}
	return s.updateHeader(func(h *header) { h.HasLeftovers = false })
}

// dropTarget erases the target of a failed split, after a chosen header excludes its publication.
func (s *shard) dropTarget() error {
	if err := s.updateHeader(func(h *header) { h.IsTargetAbandoned = true }); err != nil {
		return err
	}
	_, err := callShard(s.server.caller, dropMethod, shardKey{s.key.bucket, s.getHeader().Target.Shard}, s.server.makeDeadline(callTimeout),
		func(_ *catalog.Map, address shardAddress) (*shardRequest, error) {
			return &shardRequest{address}, s.getFailure()
		})
	if err != nil {
		return err
	}
	return s.updateHeader(func(h *header) { h.Target, h.IsTargetAbandoned = boundary{}, false })
}
