package catalog

import (
	"slices"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Rank says how soon a device is expected to answer. A lower one is better. It is a hint, and decides nothing about safety.
type Rank uint8

// The ranks.
const (
	RankPrompt Rank = iota
	// RankDelayed is transient. A read avoids such a device. A write does not, because a copy on a handoff needs repair.
	RankDelayed
	// RankShedding means that the device asks others to take its votes and copies of the partition.
	RankShedding
	RankUnreachable
)

// RankDevice returns the Rank of device for a request about partition.
func (e Environment) RankDevice(m *Map, partition ring.PartitionID, device ring.DeviceID) Rank {
	if !e.IsReachable(m, device) {
		return RankUnreachable
	}
	return e.RankReachableDevice(m, partition, device)
}

// RankReachableDevice is RankDevice without RankUnreachable.
func (e Environment) RankReachableDevice(m *Map, partition ring.PartitionID, device ring.DeviceID) Rank {
	switch {
	case e.FindLoadLevel(m, device).ShedsPartition(partition.Index()):
		return RankShedding
	case e.Load.IsDelayed(m.DevicePeer(device).ID):
		return RankDelayed
	}
	return RankPrompt
}

// OrderDevices sorts devices by Rank, in place. Devices of one Rank keep their order.
func (e Environment) OrderDevices(m *Map, partition ring.PartitionID, devices ring.List) {
	// A rank can change at any time, so an insertion sort reads each of them once.
	ranks := make([]Rank, 0, 32)
	for index, device := range devices {
		rank := e.RankDevice(m, partition, device)
		position, _ := slices.BinarySearch(ranks, rank+1)
		ranks = slices.Insert(ranks, position, rank)
		copy(devices[position+1:index+1], devices[position:index])
		devices[position] = device
	}
}

// FindLoadLevel returns the amount of work that device or its node sheds.
func (e Environment) FindLoadLevel(m *Map, device ring.DeviceID) loadsignal.Level {
	return e.Load.FindLevel(loadsignal.Address{Node: m.DevicePeer(device).ID, Device: uint32(device)})
}

// RunLoadMonitor runs e.Load until its Stop.
func (e Environment) RunLoadMonitor() { e.Load.Run(e.Runtime, loadCluster{e}) }

const (
	// neighborCount is the number of devices that loadCluster.ListNeighbors returns at most.
	neighborCount    = 8
	statementTimeout = 5 * time.Second
)

// loadCluster implements loadsignal.Cluster.
type loadCluster struct{ Environment }

func (c loadCluster) IsSameSite(node uint32) bool {
	m := c.Maps.Current()
	own, other := m.FindNode(ring.NodeID(c.Load.Node())), m.FindNode(ring.NodeID(node))
	if own == nil || other == nil {
		return false
	}
	// A zone without a site is its own one.
	site := ring.GetSite(own.Zone)
	return site == own.Zone || site == ring.GetSite(other.Zone)
}

func (c loadCluster) IsSameClass(device, other uint32) bool {
	m := c.Maps.Current()
	first, second := m.FindDevice(ring.DeviceID(device)), m.FindDevice(ring.DeviceID(other))
	return first != nil && second != nil && first.Class == second.Class
}

// ListNeighbors takes one device of each of the nodes in the site whose IDs follow that of this node.
func (c loadCluster) ListNeighbors() (neighbors []loadsignal.Address) {
	m := c.Maps.Current()
	for offset := 1; offset < len(m.Nodes) && len(neighbors) < neighborCount && m.ClusterVersion.Permits(rpc.GateVersion6); offset++ {
		node := (c.Load.Node() + uint32(offset)) % uint32(len(m.Nodes))
		if !c.IsSameSite(node) {
			continue
		}
		devices := m.ListNodeDevices(ring.NodeID(node))
		if index := slices.IndexFunc(devices, func(d *Device) bool { return !d.IsRemoved && c.IsReachable(m, d.ID) }); index >= 0 {
			neighbors = append(neighbors, loadsignal.Address{Node: node, Device: uint32(devices[index].ID)})
		}
	}
	return neighbors
}

func (c loadCluster) RequestStatement(address loadsignal.Address) {
	// A failure only lets the last statement expire.
	rpc.StatementMethod.Send(c.Transport, rpc.NodePeer(address.Node), &rpc.StatementRequest{Device: address.Device},
		c.Runtime.Now().Add(statementTimeout), func(*rpc.Empty, error) {})
}
