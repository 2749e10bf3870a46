package listing

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A hint states that a record of its name has been proposed at some version. The client of that write may be answered
// before the shard has its entry, so a page reads the record of each hinted name. An entry at or above that version ends
// the hint. Hints are only kept in memory, and follow a handover or a split as uncommitted updates do.

const (
	// maxHintCount is the number of hints from which a shard refuses further ones. Their clients then wait for the entries.
	maxHintCount = 1024
	// hintLifetime gives the entry of every answered write maxClientDelay to arrive.
	hintLifetime = maxHintAge + maxClientDelay
	// hintReadAge is the age at which a shard reads the record itself, because the Feeder may have stopped.
	hintReadAge       = 2 * maxHintAge
	hintCheckInterval = 500 * time.Millisecond
)

type hint struct {
	version    version.Version
	receivedAt time.Time
	// isRead means that expireHints has started a read that has not failed, and isApplied that it has succeeded.
	isRead, isApplied bool
	// suspectedSince is the first of the consecutive checks at which a voter of the record was suspected, or zero.
	suspectedSince time.Time
}

// hintState is guarded by the mutex of the shard.
type hintState struct {
	// byName holds the highest hint of each name.
	byName     map[string]hint
	isExpiring bool
	// refusedUntil follows a failed read. Otherwise the writes of a key that the shard cannot read would fail all of its pages.
	refusedUntil time.Time
}

func (u *update) isHint() bool { return !u.Proposed.IsZero() }

func (s *shard) acceptsHintsLocked() bool {
	return s.directory != nil && len(s.hints.byName) < maxHintCount && !s.runtime.Now().Before(s.hints.refusedUntil)
}

func (s *shard) addHintLocked(name string, proposed version.Version) {
	if s.hints.byName == nil {
		s.hints.byName = map[string]hint{}
	}
	s.hints.byName[name] = hint{version: version.Max(proposed, s.hints.byName[name].version), receivedAt: s.runtime.Now()}
	if !s.hints.isExpiring {
		s.hints.isExpiring = true
		s.startTaskLocked(s.expireHints)
	}
}

func (s *shard) endHintLocked(name string, applied table.Entry) {
	if held, exists := s.hints.byName[name]; exists && !applied.Source().Less(held.version) {
		delete(s.hints.byName, name)
	}
}

// listHintsLocked returns the hints of the names in [from, end), in order.
func (s *shard) listHintsLocked(from, end string) (hints []update) {
	for name, held := range s.hints.byName {
		if from <= name && name < end {
			hints = append(hints, update{Name: name, Proposed: held.version})
		}
	}
	slices.SortFunc(hints, func(a, b update) int { return strings.Compare(a.Name, b.Name) })
	return hints
}

// expireHints runs while the session has hints, and so keeps it from being evicted.
func (s *shard) expireHints() {
	for isExpiring := true; isExpiring; {
		s.ended.Wait(s.runtime, s.server.makeDeadline(hintCheckInterval))
		now := s.runtime.Now()
		s.mutex.Lock()
		for _, listed := range s.listHintsLocked("", table.EndOfNames) {
			s.expireHintLocked(listed.Name, now)
		}
		unread := slices.DeleteFunc(s.listHintsLocked("", table.EndOfNames), func(listed update) bool {
			held := s.hints.byName[listed.Name]
			if held.isRead || now.Sub(held.receivedAt) < hintReadAge {
				return true
			}
			held.isRead = true
			s.hints.byName[listed.Name] = held
			return false
		})
		isExpiring = len(s.hints.byName) > 0
		if !isExpiring {
			s.hints.byName, s.hints.isExpiring = nil, false
		}
		s.mutex.Unlock()
		if len(unread) > 0 {
			// This is no task of the session, which must not wait for it.
			s.runtime.Go(func() { s.finishHintRead(unread, now, s.readHinted(unread)) })
		}
	}
}

// expireHintLocked keeps a hint for as long as overload delays its entry and its read, because its write may have been answered.
// After a voter has failed, the next coordinator of the record feeds it.
func (s *shard) expireHintLocked(name string, now time.Time) {
	m, held := s.server.Maps.Current(), s.hints.byName[name]
	placement, err := m.Locate(catalog.MakeObjectKey(s.key.bucket, name))
	if err != nil || isFinished(m.FindBucket(s.key.bucket)) {
		delete(s.hints.byName, name)
		return
	}
	voters := placement.Voters()
	if !slices.ContainsFunc(voters, func(device ring.DeviceID) bool { return !s.server.IsReachable(m, device) }) {
		held.suspectedSince = time.Time{}
	} else if held.suspectedSince.IsZero() {
		held.suspectedSince = now
	}
	s.hints.byName[name] = held
	hasVoterFailed := !held.suspectedSince.IsZero() && now.Sub(held.suspectedSince) >= maxClientDelay ||
		slices.ContainsFunc(voters, func(device ring.DeviceID) bool { return s.server.IsKnownDown(m, device) })
	if now.Sub(held.receivedAt) >= hintLifetime && (held.isApplied || hasVoterFailed) {
		delete(s.hints.byName, name)
	}
}

// finishHintRead records the result of the read that began at startedAt, except in the hints that were renewed since.
func (s *shard) finishHintRead(hints []update, startedAt time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range hints {
		if held, exists := s.hints.byName[listed.Name]; exists && startedAt.Sub(held.receivedAt) >= hintReadAge {
			held.isRead, held.isApplied = err == nil, err == nil
			s.hints.byName[listed.Name] = held
		}
	}
}

// readHinted applies the latest record of the name of each of hints.
func (s *shard) readHinted(hints []update) error {
	m, batches := s.server.Maps.Current(), map[ring.PartitionID][]*change{}
	for _, listed := range hints {
		key := catalog.MakeObjectKey(s.key.bucket, listed.Name)
		placement, err := m.Locate(key)
		if err != nil {
			return err
		}
		batches[placement.Partition] = append(batches[placement.Partition], &change{key: key, name: listed.Name})
	}
	partitions := slices.Sorted(maps.Keys(batches))
	return sched.TryEach(s.runtime, len(partitions), maxReaderCount, func(index int) error {
		for batch := range slices.Chunk(batches[partitions[index]], register.MaxBatchSize) {
			if err := s.applyRecords(partitions[index], batch); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *shard) applyRecords(partition ring.PartitionID, batch []*change) error {
	observed := s.observeVersion()
	_, err := s.server.readValues(s.server.Environment, partition, batch, register.ReadOptions{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.failure != nil:
		return s.failure
	case s.header.IsRetired:
		return s.checkRetiredLocked()
	case err != nil:
		s.hints.refusedUntil = s.server.makeDeadline(hintLifetime)
		return rpc.Errorf(rpc.CodeOverloaded, "%v cannot read the hinted records of partition=%v: %v", s.key, partition, err)
	case !s.feed.isAccepting || observed.Less(s.feed.minObserved):
		return rpc.Errorf(rpc.CodeConflict, "%v is changing its range, or has forgotten tombstones since observed=%v", s.key, observed)
	}
	var updates []update
	for _, read := range batch {
		if read.value != nil {
			updates = append(updates, update{Name: read.name, Value: read.value, Observed: observed})
		}
	}
	s.applyUpdatesLocked(updates)
	return nil
}

// readConfirmed calls read until its snapshot has, for the names that it examines, every write that was answered before the call.
// read starts at from, stays below end, and returns the name at which it has stopped. A session that is ready waits for no disk.
func (s *shard) readConfirmed(from, end string, read func(contents *snapshot) (stoppedAt string, _ error)) error {
	if err := s.waitUntilReady(); err != nil {
		return err
	}
	return s.readLoaded(from, end, read)
}

// readLoaded is readConfirmed for a session that has loaded or ended. It lacks the updates of unfinished handovers.
func (s *shard) readLoaded(from, end string, read func(contents *snapshot) (stoppedAt string, _ error)) error {
	// The hints are listed first, so that the snapshot has the entry of each one that has ended.
	s.mutex.Lock()
	hints := s.listHintsLocked(from, end)
	s.mutex.Unlock()
	for steps := []func() error{s.confirmPublished}; ; steps = nil {
		contents, err := s.takeSnapshot()
		if err != nil {
			return err
		}
		stoppedAt, err := read(contents)
		if err != nil {
			return err
		}
		examined := hints[:sort.Search(len(hints), func(index int) bool { return hints[index].Name >= stoppedAt })]
		if len(examined) > 0 {
			hints, steps = hints[len(examined):], append(steps, func() error { return s.readHinted(examined) })
		}
		err = sched.TryEach(s.runtime, len(steps), len(steps), func(index int) error { return steps[index]() })
		if err != nil || len(examined) == 0 {
			return err
		}
	}
}
