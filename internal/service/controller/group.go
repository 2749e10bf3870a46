package controller

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/raftstore"
)

// A Raft group has a random identity, because its terms and indexes mean nothing in the group that a restore forms
// later. A controller takes the identity at the bootstrap or from the first leader that it follows, and exchanges
// Raft messages only within that group. 0 is no group.

func generateGroupID() uint64 { return sched.System{}.Uint64() | 1<<63 }

func areInDifferentGroups(own, peer *probeReply) bool {
	return own.GroupID != 0 && peer.GroupID != 0 && own.GroupID != peer.GroupID
}

// selectGroupMembers returns the peers that are not in another group. It fails with raftstore.ErrLostDisk once another group
// has replaced that of this controller. Until the nodes confirm that, this controller may hold the newer state.
func selectGroupMembers(own *probeReply, peers map[uint32]*probeReply) (map[uint32]*probeReply, error) {
	members := map[uint32]*probeReply{}
	for id, peer := range peers {
		switch {
		case !areInDifferentGroups(own, peer):
			members[id] = peer
		case peer.IsFollowed || peer.IsLeader && own.Log.Index <= raftstore.BootstrapIndex:
			return nil, fmt.Errorf("%w: it belongs to group_id=%x, which group_id=%x has replaced", raftstore.ErrLostDisk, own.GroupID, peer.GroupID)
		}
	}
	return members, nil
}

// followerSet holds the nodes that have shown a leader its own current catalog.
type followerSet struct {
	mutex sync.Mutex
	nodes map[ring.NodeID]bool
}

func (f *followerSet) add(node ring.NodeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.nodes == nil {
		f.nodes = map[ring.NodeID]bool{}
	}
	f.nodes[node] = true
}

func (f *followerSet) isMajority(m *catalog.Map) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	surplus := 0
	for node := range m.AllNodes() {
		if f.nodes[node.ID] {
			surplus++
		} else if !node.IsRevoked {
			surplus--
		}
	}
	return surplus > 0
}

// announceGroup starts an outbound Raft stream.
func announceGroup(connection net.Conn, groupID uint64) error {
	return binary.Write(connection, binary.LittleEndian, groupID)
}

// checkedStream is an inbound Raft stream, which yields no byte unless the dialer has announced the same group.
type checkedStream struct {
	net.Conn
	checkGroup func() error
}

func newCheckedStream(connection net.Conn, getGroupID func() uint64) net.Conn {
	return &checkedStream{Conn: connection, checkGroup: sync.OnceValue(func() error {
		var announced uint64
		if err := binary.Read(connection, binary.LittleEndian, &announced); err != nil {
			return err
		}
		switch own := getGroupID(); {
		case own == 0:
			// The controller is about to learn its group, so Raft need not log an error.
			return io.EOF
		case announced != own:
			return fmt.Errorf("address=%v belongs to group_id=%x, expected %x", connection.RemoteAddr(), announced, own)
		}
		return nil
	})}
}

// Read implements net.Conn.
func (s *checkedStream) Read(buffer []byte) (int, error) {
	if err := s.checkGroup(); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}
