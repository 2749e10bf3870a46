package controller

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/controller/state"
)

// stateMachine adapts state.State to raft.FSM.
type stateMachine struct {
	// mutex guards state, and the monitor of the leader. Nothing slow runs under it: the catalog is
	// immutable, so rings are planned, searched and encoded outside.
	mutex   sync.Mutex
	state   *state.State
	history control.History
	// published is the catalog of state, for readers without the mutex.
	published atomic.Pointer[catalog.Map]
	// changed holds a pending notification after the catalog has changed.
	changed chan struct{}
}

// outcome is the response of stateMachine.Apply.
type outcome struct {
	result   state.Result
	err      error
	position logPosition
	// previous is the catalog before delta.
	previous *catalog.Map
	delta    *catalog.Delta
}

func newStateMachine() *stateMachine {
	m := &stateMachine{state: state.New(), changed: make(chan struct{}, 1)}
	m.published.Store(m.state.Map())
	return m
}

func (m *stateMachine) getMap() *catalog.Map { return m.published.Load() }

// Apply implements raft.FSM. An empty entry only proves that its leader had a quorum.
func (m *stateMachine) Apply(entry *raft.Log) any {
	response := &outcome{position: logPosition{entry.Term, entry.Index}}
	if len(entry.Data) == 0 {
		return response
	}
	command, err := state.DecodeCommand(entry.Data)
	if err != nil {
		// Skipping the entry would make this replica diverge.
		panic(fmt.Sprintf("controller: apply log_index=%d: %v", entry.Index, err))
	}
	if command.Term != 0 && command.Term != entry.Term {
		response.err = raft.ErrLeadershipLost
		return response
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response.previous = m.state.Map()
	if response.result, response.delta, response.err = m.state.Apply(command); response.delta != nil {
		// A new ring may exceed one message, so followers fetch it as a snapshot, in chunks.
		if len(response.delta.NewRings) == 0 {
			m.history.Append(response.delta, response.delta.Encode())
		}
		select {
		case m.changed <- struct{}{}:
		default:
		}
	}
	m.published.Store(m.state.Map())
	return response
}

// Snapshot implements raft.FSM.
func (m *stateMachine) Snapshot() (raft.FSMSnapshot, error) {
	return raftSnapshot{m.takeSnapshot()}, nil
}

func (m *stateMachine) takeSnapshot() state.Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.Snapshot()
}

// Restore implements raft.FSM.
func (m *stateMachine) Restore(reader io.ReadCloser) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	restored, err := state.Decode(encoded)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = restored
	m.published.Store(restored.Map())
	return nil
}

type raftSnapshot struct{ state.Snapshot }

// Persist implements raft.FSMSnapshot.
func (s raftSnapshot) Persist(sink raft.SnapshotSink) error {
	if _, err := sink.Write(s.Encode()); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

// Release implements raft.FSMSnapshot.
func (raftSnapshot) Release() {}
