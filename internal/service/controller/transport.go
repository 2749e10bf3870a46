package controller

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	raftCallTimeout       = 10 * time.Second
	replicationRetryDelay = 100 * time.Millisecond
)

var errNotVoter = errors.New("the controller has not caught up since it started")

// parseServerID is the inverse of raftstore.FormatServerID. It returns 0 for the empty ID.
func parseServerID(text string) uint32 {
	id, _ := strconv.ParseUint(text, 10, 32)
	return uint32(id)
}

// gate limits the Raft messages that a controller takes part in. The zero value admits none.
type gate struct {
	// minTerm, unless it is 0, is a term that the controller may have seen and voted in before it
	// started. It accepts entries from that term on, and votes only in later ones.
	minTerm uint64
	mayVote bool
	// minLog is the least log of a candidate, the controller itself included.
	minLog logPosition
}

func (g *gate) permitsCandidate(lastTerm, lastIndex uint64) bool {
	return g.mayVote && (logPosition{lastTerm, lastIndex}).compare(g.minLog) >= 0
}

func (g *gate) permitsVote(request *raft.RequestVoteRequest) bool {
	return request.Term > g.minTerm && g.permitsCandidate(request.LastLogTerm, request.LastLogIndex)
}

// gatedTransport carries Raft over the endpoint's mutual TLS streams, and applies a gate in both directions.
type gatedTransport struct {
	*raft.NetworkTransport
	lifetime context.Context
	gate     atomic.Pointer[gate]
	owner    atomic.Pointer[raft.Raft]
	admitted chan raft.RPC
	// heartbeats holds one heartbeat that has been answered, and that Raft has yet to handle.
	heartbeats chan raft.RPC
	// isDiskStalled is set before Raft starts.
	isDiskStalled func() bool
	// deposedTerm is a term that Raft is certain to end, because a peer has answered its replication with a later one.
	deposedTerm atomic.Uint64
	terms       confirmedTerms
}

func newGatedTransport(ctx context.Context, endpoint *rpc.Endpoint, address net.Addr, getGroupID func() uint64,
	logger hclog.Logger) *gatedTransport {
	t := &gatedTransport{lifetime: ctx, admitted: make(chan raft.RPC), heartbeats: make(chan raft.RPC, 1)}
	t.gate.Store(new(gate))
	t.NetworkTransport = raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: &streamLayer{Listener: endpoint.ListenStreams(address), lifetime: ctx, endpoint: endpoint, getGroupID: getGroupID},
		Logger: logger, MaxPool: 3, MaxRPCsInFlight: 1, Timeout: raftCallTimeout,
	})
	go t.forwardCalls()
	return t
}

func (t *gatedTransport) forwardCalls() {
	for t.lifetime.Err() == nil {
		select {
		case call := <-t.NetworkTransport.Consumer():
			if t.admitCall(call) {
				t.clearStaleLeader(call)
				t.matchSnapshot(call)
				t.recognizeNewVoter(call)
				t.deliverCall(t.markCompleteVote(call))
			}
		case call := <-t.heartbeats:
			t.deliverCall(call)
		case <-t.lifetime.Done():
		}
	}
}

func (t *gatedTransport) deliverCall(call raft.RPC) {
	select {
	case t.admitted <- call:
	case <-t.lifetime.Done():
	}
}

// clearStaleLeader lets a candidate grant call if it is a pre-vote, which precedes each election after a timeout.
// Raft records the sender of a heartbeat as the leader even if it stays a candidate, as the target of a leadership
// transfer does. Only a follower times out on its leader, so that candidate would refuse all other candidates
// indefinitely. On a candidate, TimeoutNow clears the leader and changes neither the term nor the vote.
func (t *gatedTransport) clearStaleLeader(call raft.RPC) {
	request, isPreVote := call.Command.(*raft.RequestPreVoteRequest)
	owner := t.owner.Load()
	if !isPreVote || owner == nil {
		return
	}
	if _, leaderID := owner.LeaderWithID(); leaderID != "" && owner.State() == raft.Candidate {
		t.deliverCall(raft.RPC{Command: &raft.TimeoutNowRequest{RPCHeader: request.RPCHeader}, RespChan: make(chan raft.RPCResponse, 1)})
	}
}

// matchSnapshot lets Raft accept entries that directly follow its snapshot, although it has stored later ones. Raft looks
// for their predecessor in the log, which lacks it after an installation, and the leader would install the snapshot again
// indefinitely. The predecessor 0 skips that comparison.
func (t *gatedTransport) matchSnapshot(call raft.RPC) {
	request, isAppend := call.Command.(*raft.AppendEntriesRequest)
	owner := t.owner.Load()
	if !isAppend || owner == nil {
		return
	}
	statistics := owner.Stats()
	if statistics["last_snapshot_index"] == strconv.FormatUint(request.PrevLogEntry, 10) &&
		statistics["last_snapshot_term"] == strconv.FormatUint(request.PrevLogTerm, 10) {
		request.PrevLogEntry, request.PrevLogTerm = 0, 0
	}
}

// admitCall answers call itself if it returns false.
func (t *gatedTransport) admitCall(call raft.RPC) (isAdmitted bool) {
	g := t.gate.Load()
	switch request := call.Command.(type) {
	case *raft.AppendEntriesRequest:
		if request.Term < g.minTerm {
			call.Respond(&raft.AppendEntriesResponse{Term: g.minTerm}, nil)
			return false
		}
		isAdmitted = g.minTerm > 0
	case *raft.InstallSnapshotRequest:
		isAdmitted = g.minTerm > 0 && request.Term >= g.minTerm
	case *raft.RequestPreVoteRequest:
		isAdmitted = g.permitsCandidate(request.LastLogTerm, request.LastLogIndex)
	case *raft.TimeoutNowRequest:
		isAdmitted = g.mayVote
	case *raft.RequestVoteRequest:
		isAdmitted = g.permitsVote(request)
	}
	if !isAdmitted {
		call.Respond(nil, errNotVoter)
	}
	return isAdmitted
}

// EncodePeer implements raft.Transport. Raft identifies a vote and a leader by this value, so it must differ between controllers.
// The local address does not: it is [::]:PORT on each host that listens on all interfaces.
func (t *gatedTransport) EncodePeer(id raft.ServerID, _ raft.ServerAddress) []byte { return []byte(id) }

// Consumer implements raft.Transport.
func (t *gatedTransport) Consumer() <-chan raft.RPC { return t.admitted }

// SetHeartbeatHandler implements raft.Transport. It ignores Raft's handler, which writes the term concurrently with
// Raft's main loop and so can lower it. A heartbeat of the current term is answered before that loop handles it, so
// that a slow disk does not depose the leader.
func (t *gatedTransport) SetHeartbeatHandler(func(raft.RPC)) {
	t.NetworkTransport.SetHeartbeatHandler(func(call raft.RPC) {
		if !t.admitCall(call) {
			return
		}
		request, owner := call.Command.(*raft.AppendEntriesRequest), t.owner.Load()
		if owner == nil || owner.CurrentTerm() != request.Term {
			t.deliverCall(call)
			return
		}
		select {
		case t.heartbeats <- raft.RPC{Command: request, RespChan: make(chan raft.RPCResponse, 1)}:
		default:
		}
		call.Respond(&raft.AppendEntriesResponse{Term: request.Term, Success: true}, nil)
	})
}

// RequestPreVote implements raft.WithPreVote.
func (t *gatedTransport) RequestPreVote(
	id raft.ServerID, target raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse,
) error {
	if !t.gate.Load().permitsCandidate(request.LastLogTerm, request.LastLogIndex) {
		return errNotVoter
	}
	return t.NetworkTransport.RequestPreVote(id, target, request, response)
}

// RequestVote implements raft.Transport.
func (t *gatedTransport) RequestVote(
	id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse,
) error {
	if !t.gate.Load().permitsVote(request) {
		return errNotVoter
	}
	err := t.NetworkTransport.RequestVote(id, target, request, response)
	if owner := t.owner.Load(); err == nil && owner != nil {
		t.terms.countVote(request, response, len(listVoterIDs(owner)))
	}
	return err
}

// AppendEntries implements raft.Transport. It retries while the sender leads, because Raft's own
// backoff grows to 10 s, for which a restarted controller would stay without a vote.
func (t *gatedTransport) AppendEntries(
	id raft.ServerID, target raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse,
) error {
	for {
		// Raft sends heartbeats even while its main loop waits for the disk, and they prevent an election.
		if t.isDiskStalled() {
			return errDiskStalled
		}
		err := t.NetworkTransport.AppendEntries(id, target, request, response)
		// Raft ignores the term in the reply to a heartbeat, which has no PrevLogEntry.
		if err == nil && request.PrevLogEntry != 0 && response.Term > request.Term {
			t.deposedTerm.Store(request.Term)
		}
		owner := t.owner.Load()
		if err == nil || owner == nil || owner.State() != raft.Leader || owner.CurrentTerm() != request.Term ||
			!isServer(owner, id) || !sched.SleepContext(t.lifetime, replicationRetryDelay) {
			return err
		}
	}
}

type streamLayer struct {
	net.Listener
	lifetime   context.Context
	endpoint   *rpc.Endpoint
	getGroupID func() uint64
}

// Dial implements raft.StreamLayer.
func (s *streamLayer) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.lifetime, timeout)
	defer cancel()
	connection, err := s.endpoint.DialStream(ctx, controlapi.ControllerPeer(parseServerID(string(address))))
	if err != nil {
		return nil, err
	}
	if err := announceGroup(connection, s.getGroupID()); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return s.closeAtShutdown(connection), nil
}

// Accept implements net.Listener.
func (s *streamLayer) Accept() (net.Conn, error) {
	connection, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return s.closeAtShutdown(newCheckedStream(connection, s.getGroupID)), nil
}

// closeAtShutdown keeps a call to a paused controller from delaying Raft's shutdown.
func (s *streamLayer) closeAtShutdown(connection net.Conn) net.Conn {
	return &stream{Conn: connection, unregister: context.AfterFunc(s.lifetime, func() { _ = connection.Close() })}
}

type stream struct {
	net.Conn
	unregister func() bool
}

// Close implements net.Conn.
func (s *stream) Close() error {
	s.unregister()
	return s.Conn.Close()
}
