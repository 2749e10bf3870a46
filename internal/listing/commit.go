package listing

import (
	"cmp"
	"slices"
	"strings"

	"ringstore/internal/catalog"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
	"ringstore/internal/version"
)

const (
	// commitConcurrency is the limit of concurrent Leader.Modify calls of one commit.
	commitConcurrency = 8
	// commitBatchLength bounds the keys of one such call, which looks them up one after another.
	commitBatchLength = 256
)

// countBatch returns how many of the first of count elements fit into one request or proposal.
func countBatch(count int, getSize func(index int) int) int {
	batchLength := 0
	for size := 0; batchLength < min(count, register.MaxBatchSize) && size < maxBatchBytes; batchLength++ {
		size += getSize(batchLength)
	}
	return batchLength
}

func splitIntoBatches(updates []update) [][]update {
	var batches [][]update
	for len(updates) > 0 {
		count := countBatch(len(updates), func(index int) int { return len(updates[index].Value) })
		batches, updates = append(batches, updates[:count]), updates[count:]
	}
	return batches
}

// keepLatest sorts updates by name, and keeps for each name the one that supersedes the others.
func keepLatest(updates []update) []update {
	slices.SortFunc(updates, func(a, b update) int { return strings.Compare(a.Name, b.Name) })
	latest := updates[:0]
	for _, change := range updates {
		if last := len(latest) - 1; last < 0 || latest[last].Name != change.Name {
			latest = append(latest, change)
		} else if entry(change.Value).supersedes(latest[last].Value) {
			latest[last] = change
		}
	}
	return latest
}

// commitUpdates makes the updates of generation durable.
func (s *shard) commitUpdates(updates []update, generation uint64) error {
	var batches [][]update
	for chunk := range slices.Chunk(keepLatest(updates), commitBatchLength) {
		batches = append(batches, splitIntoBatches(chunk)...)
	}
	err := sched.TryEach(s.runtime, len(batches), commitConcurrency, func(index int) error { return s.commitBatch(batches[index]) })
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.committedGeneration = generation
	if len(batches) > 0 {
		last := batches[len(batches)-1]
		s.split.recentName = last[len(last)-1].Name
	}
	return nil
}

// mergeResult is the effect of one update of a batch.
type mergeResult struct {
	verdict          verdict
	previous         entry
	next             register.State
	discardedThrough version.Version
}

func (s *shard) commitBatch(updates []update) error {
	keys, results := make([]catalog.Key, len(updates)), make([]mergeResult, len(updates))
	for index, change := range updates {
		keys[index] = s.prefix + catalog.Key(change.Name)
	}
	var parseErr error
	err := s.modifyKeys(keys, func(index int, current *register.Record) *register.State {
		change, result := updates[index], &results[index]
		previous, err := parseStoredEntry(&current.State)
		if err != nil {
			parseErr = wrapCorruption(change.Name, err)
			return nil
		}
		*result = mergeResult{previous: previous, next: register.State{Value: change.Value, IsTombstone: entry(change.Value).isTombstone()}}
		if previous == nil {
			result.discardedThrough = current.History.DiscardedThrough
		}
		if result.verdict = mergeUpdate(change, previous, result.discardedThrough); result.verdict != verdictStore {
			return nil
		}
		return &result.next
	})
	if rpc.GetCode(err) == rpc.CodeNoSpace {
		s.discardUpdates(updates)
		return nil
	}
	if err = cmp.Or(err, parseErr); err == nil {
		s.applyResults(updates, results)
	}
	return err
}

// discardUpdates has the Feeders resend updates, of which any may be stored. The shard keeps
// serving scans, which clients need in order to free space.
func (s *shard) discardUpdates(updates []update) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessionID++
	for _, change := range updates {
		s.segments.invalidateEntry(change.Name, change.Value)
	}
}

func (s *shard) applyResults(updates []update, results []mergeResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, change := range updates {
		switch result := &results[index]; result.verdict {
		case verdictStore:
			s.segments.replaceEntry(change.Name, result.previous, change.Value)
			s.split.captureChange(change.Name, change.Value)
		case verdictIgnore:
			// The stored entry may be a proposal of an earlier session that was chosen only now.
			s.segments.revealEntry(change.Name, result.previous)
			s.split.captureChange(change.Name, result.previous)
		case verdictRefuse:
			s.minObserved = version.Max(s.minObserved, result.discardedThrough)
			s.sessionID++
		}
	}
}

// refreshSegments confirms the ballot, and recounts the stale segments from the local replica.
// While that replica is catching up, the session continues, so that commits do.
func (s *shard) refreshSegments() error {
	err := s.confirmBallot()
	if err == nil {
		err = s.recountSegments()
	}
	if err != nil && rpc.GetCode(err) != rpc.CodeOverloaded {
		s.closeWithError(err)
	}
	return err
}

func (s *shard) recountSegments() error {
	end := s.getHeader().Next.Name
	for _, stale := range s.segments.stale {
		index := s.segments.findIndex(stale.lower)
		builder := makeSegmentBuilder(stale.lower)
		err := s.iterateEntries(stale.lower, min(s.segments.getUpper(index), end), func(name string, value entry) string {
			builder.addEntry(name, value)
			return ""
		})
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.segments.replaceSegments(index, index+1, builder.segments)
		s.mutex.Unlock()
	}
	s.segments.stale = nil
	return nil
}
