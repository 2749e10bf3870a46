package controller

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/format1"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// stateMachine adapts state.State to raft.FSM.
type stateMachine struct {
	// mutex guards state, and the monitor of the leader. Nothing slow runs under it: the catalog is
	// immutable, so rings are planned, searched and encoded outside.
	mutex   sync.Mutex
	state   *state.State
	history controlapi.History
	// published is the catalog of state, for readers without the mutex.
	published atomic.Pointer[catalog.Map]
	// changed holds a pending notification after the catalog has changed.
	changed chan struct{}
	// digestJobs holds the latest snapshot whose digest is due.
	digestJobs chan digestJob
	// dueSnapshotCount is the number of snapshots that erase the secrets from before the latest rotation.
	dueSnapshotCount atomic.Int32
	// unmigrated takes the place of state from the first entry or snapshot of format 1 until the first command of
	// the current format. Only Raft's calls use it, which are serial.
	unmigrated       *format1.State
	supportedVersion rpc.ClusterVersion
}

type digestJob struct {
	index    uint64
	snapshot state.Snapshot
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

func newStateMachine(supportedVersion rpc.ClusterVersion) *stateMachine {
	m := &stateMachine{
		state: state.New(), changed: make(chan struct{}, 1), digestJobs: make(chan digestJob, 1), supportedVersion: supportedVersion,
	}
	m.published.Store(m.state.Map())
	return m
}

func (m *stateMachine) getMap() *catalog.Map { return m.published.Load() }

// checkVersion fails once the state has a cluster version whose commands this release cannot apply.
func (m *stateMachine) checkVersion() error {
	if active := m.getMap().ClusterVersion; active > m.supportedVersion {
		return fmt.Errorf("this controller supports cluster_version=%d, but cluster_version=%d is active: upgrade it",
			m.supportedVersion, active)
	}
	return nil
}

// decodeEntry returns nil for an entry of format 1, which it applies. The state is migrated at the same log index on
// every controller, whichever snapshot each has started from.
func (m *stateMachine) decodeEntry(entry *raft.Log) (*state.Command, error) {
	if entry.Data[0] == format1.Version {
		if m.unmigrated == nil {
			m.unmigrated = format1.New()
		}
		return nil, m.unmigrated.Apply(entry.Term, entry.Data)
	}
	if m.unmigrated != nil {
		encoded, err := m.unmigrated.Encode()
		if err == nil {
			err = m.replaceState(encoded)
		}
		if err != nil {
			return nil, err
		}
	}
	return state.DecodeCommand(entry.Data)
}

// Apply implements raft.FSM. An empty entry only proves that its leader had a quorum.
func (m *stateMachine) Apply(entry *raft.Log) any {
	response := &outcome{position: logPosition{entry.Term, entry.Index}}
	response.err = m.checkVersion()
	if response.err != nil || len(entry.Data) == 0 {
		return response
	}
	command, err := m.decodeEntry(entry)
	if err != nil {
		// Skipping the entry would make this replica diverge.
		panic(fmt.Sprintf("controller: apply log_index=%d: %v", entry.Index, err))
	}
	if command == nil {
		return response
	}
	if command.ComputeDigest {
		select {
		case <-m.digestJobs:
		default:
		}
		m.digestJobs <- digestJob{index: entry.Index, snapshot: m.takeSnapshot()}
		return response
	}
	if command.Term != 0 && command.Term != entry.Term {
		response.err = raft.ErrLeadershipLost
		return response
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response.previous = m.state.Map()
	response.result, response.delta, response.err = m.state.Apply(command)
	if command.Rotate != nil {
		m.dueSnapshotCount.Store(raftstore.RetainedSnapshotCount)
	}
	if response.delta != nil {
		// The history omits the first rings, so that a new follower starts from a snapshot. Append omits a later ring only if it
		// exceeds one message, because nodes can pass only deltas to a process that reaches no controller.
		if len(response.delta.NewRings) == 0 || response.previous.HasRing(ring.Hot) {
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
	if m.unmigrated != nil {
		return nil, errors.New("the state of format_version=1 has not been migrated yet")
	}
	return raftSnapshot{m.takeSnapshot()}, m.checkVersion()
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
	if len(encoded) > 0 && encoded[0] == format1.Version {
		m.unmigrated, err = format1.Decode(encoded)
		return err
	}
	return m.replaceState(encoded)
}

func (m *stateMachine) replaceState(encoded []byte) error {
	restored, err := state.Decode(encoded)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The log and the older snapshots may predate the rotation: this controller has missed it, or has restarted before it erased them.
	if restored.Map().MasterKey != m.state.Map().MasterKey {
		m.dueSnapshotCount.Store(raftstore.RetainedSnapshotCount)
	}
	m.state, m.unmigrated = restored, nil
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
