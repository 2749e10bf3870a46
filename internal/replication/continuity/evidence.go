// Package continuity decides whether a starting disk holds all that its device has acknowledged. A recorded stop shows
// that, and so does the last log position, which the host's memory keeps through a crash of the process.
package continuity

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"ringstore/internal/base/hostmemory"
	"ringstore/internal/cluster/catalog"
)

// Memory is a hostmemory.Record. No other process has it open.
type Memory interface {
	Load() hostmemory.Value
	Store(hostmemory.Value) error
	Remove() error
}

const formatVersion = 1

// position is encoded as the little-endian format_version(4) incarnation(4) predecessor(4) since(4) sequence(8).
type position struct {
	// incarnation is that of the latest start, or 0 if the position is void. predecessor is the incarnation that
	// this start found. The disk keeps it if the process ends during the start.
	incarnation, predecessor catalog.Incarnation
	// since is the incarnation from whose start the disk holds every batch, or 0 if no replica relies on an earlier one.
	since catalog.Incarnation
	// sequence is at or above that of every batch that has been visible.
	sequence uint64
}

func (p position) encode() (value hostmemory.Value) {
	for index, field := range [...]catalog.Incarnation{formatVersion, p.incarnation, p.predecessor, p.since} {
		binary.LittleEndian.PutUint32(value[4*index:], uint32(field))
	}
	binary.LittleEndian.PutUint64(value[16:], p.sequence)
	return value
}

func decodePosition(value hostmemory.Value) position {
	getField := func(index int) catalog.Incarnation {
		return catalog.Incarnation(binary.LittleEndian.Uint32(value[4*index:]))
	}
	if getField(0) != formatVersion {
		return position{}
	}
	return position{incarnation: getField(1), predecessor: getField(2), since: getField(3), sequence: binary.LittleEndian.Uint64(value[16:])}
}

// Evidence follows one device through all its openings in a process. A nil Evidence shows nothing.
type Evidence struct {
	mutex    sync.Mutex
	memory   Memory
	position position
}

// NewEvidence continues from what an earlier process has left in memory, which may be nil.
func NewEvidence(memory Memory) *Evidence {
	e := &Evidence{memory: memory}
	if memory != nil {
		e.position = decodePosition(memory.Load())
	}
	return e
}

func (e *Evidence) updatePosition(update func(*position)) {
	if e == nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	update(&e.position)
	if e.memory == nil {
		return
	}
	// An earlier position would let an image pass.
	if err := e.memory.Store(e.position.encode()); err != nil {
		slog.Error("cannot keep the log position of a device in memory_directory", "error", errors.Join(err, e.memory.Remove()))
		e.memory = nil
	}
}

// ObserveSequence is storage.Options.ObserveSequence. An older disk voids the position at once, because the batches
// that it commits before its start could reach that position.
func (e *Evidence) ObserveSequence(sequence uint64) {
	e.updatePosition(func(p *position) {
		if sequence < p.sequence {
			*p = position{}
		}
		p.sequence = sequence
	})
}

// Start describes a start that the controllers have recorded.
type Start struct {
	// Found is the incarnation on the disk, and Issued the new one.
	Found, Issued catalog.Incarnation
	// IsFirst and HasLostData are the verdicts of the controllers. They recognize a disk that lacks an incarnation which has served.
	IsFirst, HasLostData bool
	// IsStopped means that the disk holds the stop of Found. WasCurrent means that IsCurrent held at that stop.
	IsStopped, WasCurrent bool
}

// RecordStart precedes the batch that stores start.Issued on the disk.
func (e *Evidence) RecordStart(start Start) {
	e.updatePosition(func(p *position) {
		switch {
		case start.IsFirst:
			p.since = 0
		case start.HasLostData:
			p.since = start.Issued
		case start.IsStopped && start.WasCurrent:
			p.since = 0
		case start.Found != 0 && (start.Found == p.incarnation || start.Found == p.predecessor):
		case start.IsStopped:
			p.since = start.Found
		default:
			p.since = start.Issued
		}
		p.incarnation, p.predecessor = start.Issued, start.Found
	})
}

// RecordRecovery states that incarnation has no recovering replica.
func (e *Evidence) RecordRecovery(incarnation catalog.Incarnation) {
	e.updatePosition(func(p *position) {
		if p.incarnation == incarnation {
			p.since = 0
		}
	})
}

// IsCurrentSince reports whether the started disk holds all votes of a replica that was last activated in incarnation.
func (e *Evidence) IsCurrentSince(incarnation catalog.Incarnation) bool {
	if e == nil {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.position.incarnation != 0 && e.position.since <= incarnation
}

// IsCurrent reports that for every replica, also one that has joined its list without an activation.
func (e *Evidence) IsCurrent() bool { return e.IsCurrentSince(0) }
