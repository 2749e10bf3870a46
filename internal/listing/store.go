package listing

import (
	"cmp"
	"slices"
	"strings"

	"ringstore/internal/catalog"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
)

// catchUpTimeout bounds one wait for a new coordinator to catch up, during which nothing commits.
const catchUpTimeout = commitDelay

// shardStore reads and writes the records of a shard under one ballot.
type shardStore struct {
	runtime sched.Runtime
	leader  register.Leader
	key     shardKey
	// prefix is key.makeEntryPrefix().
	prefix catalog.Key
}

func encodeState(message rpc.Message) *register.State {
	// The generated encoder of a struct of plain fields cannot fail.
	value, _ := message.MarshalMsg([]byte{formatVersion})
	return &register.State{Value: value}
}

func decodeState(state *register.State, message rpc.Message) error {
	if len(state.Value) == 0 || state.Value[0] != formatVersion {
		return rpc.Errorf(rpc.CodeCorrupt, "index record %.32x is not of format_version=%d", state.Value, formatVersion)
	}
	if _, err := message.UnmarshalMsg(state.Value[1:]); err != nil {
		return rpc.Errorf(rpc.CodeCorrupt, "decode index record %.32x: %v", state.Value, err)
	}
	return nil
}

func (s shardStore) modifyKeys(keys []catalog.Key, modify func(index int, current *register.Record) *register.State) error {
	return s.leader.Modify(keys, s.runtime.Now().Add(attemptTimeout), modify)
}

func (s shardStore) confirmBallot() error {
	return s.leader.Confirm(s.runtime.Now().Add(catchUpTimeout))
}

func (s shardStore) putIfAbsent(key catalog.Key, message rpc.Message) error {
	return s.modifyKeys([]catalog.Key{key}, func(_ int, current *register.Record) *register.State {
		if current.IsLive() {
			return nil
		}
		return encodeState(message)
	})
}

// eraseRange turns the live records in [lower, upper) into tombstones without a value.
func (s shardStore) eraseRange(lower, upper catalog.Key) error {
	if err := s.confirmBallot(); err != nil {
		return err
	}
	for {
		var keys []catalog.Key
		err := s.leader.Iterate(lower, upper, func(key catalog.Key, state *register.State) (catalog.Key, bool) {
			if !state.IsTombstone {
				keys = append(keys, catalog.Key(strings.Clone(string(key))))
			}
			return "", len(keys) < commitConcurrency*register.MaxBatchSize
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		lower = keys[len(keys)-1].Next()
		batches := slices.Collect(slices.Chunk(keys, register.MaxBatchSize))
		err = sched.TryEach(s.runtime, len(batches), commitConcurrency, func(index int) error { return s.modifyKeys(batches[index], eraseLiveRecord) })
		if err != nil {
			return err
		}
	}
}

func eraseLiveRecord(_ int, current *register.Record) *register.State {
	if !current.IsLive() {
		return nil
	}
	return &register.State{IsTombstone: true}
}

// modifyHeader stores the result of change, unless it is the stored header, and returns it.
func (s shardStore) modifyHeader(change func(stored header) header) (header, error) {
	var next header
	var decodeErr error
	err := s.modifyKeys([]catalog.Key{s.key.makeHeaderKey()}, func(_ int, current *register.Record) *register.State {
		stored := header{Next: boundary{Name: endOfNames}}
		if decodeErr = nil; current.IsLive() {
			decodeErr = decodeState(&current.State, &stored)
		} else if s.key.id != rootShard {
			decodeErr = rpc.Errorf(rpc.CodeCorrupt, "%v has no header: the index of the bucket needs a rebuild", s.key)
		}
		if next = change(stored); decodeErr != nil || next == stored {
			return nil
		}
		return encodeState(&next)
	})
	return next, cmp.Or(err, decodeErr)
}

// iterateEntries visits the local entries with names in [from, end). value is nil for an erased
// record, and both arguments are valid only during the call. visit returns "" for the next entry,
// or a higher name to skip to; endOfNames ends the iteration.
func (s shardStore) iterateEntries(from, end string, visit func(name string, value entry) (skipTo string)) error {
	if from >= end {
		return nil
	}
	var parseErr error
	err := s.leader.Iterate(s.prefix+catalog.Key(from), s.prefix+catalog.Key(end), func(key catalog.Key, state *register.State) (catalog.Key, bool) {
		name := string(key[len(s.prefix):])
		value, err := parseStoredEntry(state)
		if err != nil {
			parseErr = wrapCorruption(name, err)
			return "", false
		}
		skipTo := visit(name, value)
		if skipTo == "" || skipTo >= end {
			return "", skipTo == ""
		}
		return s.prefix + catalog.Key(skipTo), true
	})
	return cmp.Or(err, parseErr)
}

// parseStoredEntry returns nil for an absent or erased record.
func parseStoredEntry(state *register.State) (entry, error) {
	if len(state.Value) == 0 {
		return nil, nil
	}
	return parseEntry(state.Value)
}

// readBoundaries returns at most maxListLength boundaries above the name after.
func (s shardStore) readBoundaries(after string) ([]boundary, error) {
	var boundaries []boundary
	var decodeErr error
	err := s.leader.Iterate(s.key.makeBoundaryKey(after).Next(), s.key.makeBoundaryKey(endOfNames), func(_ catalog.Key, state *register.State) (catalog.Key, bool) {
		if !state.IsTombstone {
			var stored boundary
			decodeErr = decodeState(state, &stored)
			boundaries = append(boundaries, stored)
		}
		return "", decodeErr == nil && len(boundaries) < maxListLength
	})
	return boundaries, cmp.Or(err, decodeErr)
}
