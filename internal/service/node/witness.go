package node

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// witnessCount exceeds the number of voters that a recovery may omit.
	witnessCount = ring.ParityFragmentCount + 1
	// maxWitnessedCount bounds the devices of which a node keeps the position.
	maxWitnessedCount      = 256
	witnessedFormatVersion = 1
)

// witnessedKey holds format(1), then for each device the big-endian device(4) incarnation(4) sequence(8).
var witnessedKey = []byte{storage.PrefixNode, 'w'}

var announceMethod = rpc.NewMethod[controlapi.PositionAnnouncement, rpc.Empty](rpc.NodeMethods+131, "node.announce_positions", rpc.RoleNode)

// witness exchanges log positions with a few other nodes, and passes theirs to the controllers. So a disk is recognized
// as old also if the controllers were down when it was copied. An idle node sends and stores nothing.
type witness struct {
	environment catalog.Environment
	node        ring.NodeID

	mutex sync.Mutex
	// positions holds the highest position of each device, the latest announcement last.
	positions []controlapi.DevicePosition
	// hasChanged means that positions has changed since the latest batch. isStoring means that this batch is queued.
	hasChanged, isStoring bool
	// storedCount is the number of durable batches of the witness. Announcing them would cause the next ones.
	storedCount uint64
	// announcedCounts holds, for each recipient, the number of other local batches that it has confirmed.
	announcedCounts map[ring.NodeID]uint64
}

func newWitness(environment catalog.Environment, node ring.NodeID) *witness {
	return &witness{environment: environment, node: node, announcedCounts: map[ring.NodeID]uint64{}}
}

// forgetAnnouncements follows a change of the local disks, after which equal counts can stand for other positions.
func (w *witness) forgetAnnouncements() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	clear(w.announcedCounts)
}

func readWitnessed(store storage.Store) ([]controlapi.DevicePosition, error) {
	encoded, err := store.Get(witnessedKey)
	if err != nil || encoded == nil {
		return nil, err
	}
	entrySize := binary.Size(controlapi.DevicePosition{})
	if len(encoded)%entrySize != 1 || encoded[0] != witnessedFormatVersion {
		return nil, fmt.Errorf("positions of other nodes with size=%d do not have format_version=%d", len(encoded), witnessedFormatVersion)
	}
	positions := make([]controlapi.DevicePosition, len(encoded)/entrySize)
	_, err = binary.Decode(encoded[1:], binary.BigEndian, positions)
	return positions, err
}

func (w *witness) listPositions() []controlapi.DevicePosition {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.positions)
}

func (w *witness) addPositions(entries []controlapi.DevicePosition) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range entries {
		index := slices.IndexFunc(w.positions, func(held controlapi.DevicePosition) bool { return held.Device == entry.Device })
		if index >= 0 && entry.Position.Compare(w.positions[index].Position) <= 0 {
			continue
		}
		if index >= 0 {
			w.positions = slices.Delete(w.positions, index, index+1)
		}
		w.positions, w.hasChanged = append(w.positions, entry), true
	}
	w.positions = slices.Delete(w.positions, 0, max(0, len(w.positions)-maxWitnessedCount))
}

func (w *witness) handleAnnouncement(caller rpc.Peer, request *controlapi.PositionAnnouncement, respond func(*rpc.Empty, error)) {
	m := w.environment.Maps.Current()
	for _, entry := range request.Devices {
		if m.DevicePeer(entry.Device) != caller {
			respond(nil, rpc.Errorf(rpc.CodeForbidden, "device=%d does not belong to %v at revision=%d", entry.Device, caller, m.Revision))
			return
		}
	}
	w.addPositions(request.Devices)
	respond(&rpc.Empty{}, nil)
}

// storePositions queues the changed positions on the first of disks that takes them.
func (w *witness) storePositions(disks []register.Disk) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := 0; index < len(disks) && w.hasChanged && !w.isStoring; index++ {
		// The entries have a fixed size, so encoding cannot fail.
		encoded, _ := binary.Append([]byte{witnessedFormatVersion}, binary.BigEndian, w.positions)
		batch := new(storage.Batch)
		batch.Set(witnessedKey, encoded)
		if disks[index].Store.Commit(batch, w.finishStoring) == nil {
			w.hasChanged, w.isStoring = false, true
		}
	}
}

func (w *witness) finishStoring(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStoring, w.hasChanged = false, w.hasChanged || err != nil
	if err == nil {
		w.storedCount++
	}
}

// listRecipients spreads them evenly, because nodes with adjacent IDs often share a rack. The next node replaces one
// that is unreachable.
func (w *witness) listRecipients(m *catalog.Map, self ring.NodeID) (recipients []ring.NodeID) {
	nodes := slices.DeleteFunc(slices.Collect(m.AllNodes()), func(node *catalog.Node) bool { return node.IsRevoked })
	selfIndex := slices.IndexFunc(nodes, func(node *catalog.Node) bool { return node.ID == self })
	for step := range witnessCount {
		for offset := range nodes {
			node := nodes[(selfIndex+1+step*len(nodes)/witnessCount+offset)%len(nodes)]
			isCandidate := node.ID != self && !node.IsDown && !slices.Contains(recipients, node.ID)
			if isCandidate && !w.environment.Transport.IsSuspected(rpc.NodePeer(node.ID)) {
				recipients = append(recipients, node.ID)
				break
			}
		}
	}
	return recipients
}

// announcePositions sends the positions of disks to each recipient that has not confirmed them.
func (w *witness) announcePositions(disks []register.Disk) {
	m, deadline := w.environment.Maps.Current(), w.environment.Runtime.Now().Add(controlapi.HeartbeatInterval)
	recipients := w.listRecipients(m, w.node)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := &controlapi.PositionAnnouncement{Devices: listPositions(disks)}
	var batchCount uint64
	for _, entry := range request.Devices {
		batchCount += entry.Position.Sequence
	}
	batchCount -= w.storedCount
	for _, node := range recipients {
		if w.announcedCounts[node] == batchCount {
			continue
		}
		announceMethod.Send(w.environment.Transport, rpc.NodePeer(node), request, deadline, func(_ *rpc.Empty, err error) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if err == nil {
				w.announcedCounts[node] = batchCount
			}
		})
	}
}
