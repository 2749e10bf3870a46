// Package loadsignal measures the load of a node, exchanges it with its peers, and decides which work a slow node sheds.
//
// A node measures three delays: the wait for its processors, the time of its disks, and the transit time of its calls. It states
// them in every reply, compares them with the statements of its peers, and states the resulting Level too. Callers rank devices by
// those statements. All of it is a hint: no safety decision reads it (journal/performance/load-signals.md).
package loadsignal

import (
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
)

// TickInterval separates the evaluations of a Monitor.
const TickInterval = 250 * time.Millisecond

// Statement is the load that a node reports in a reply.
type Statement struct {
	// NetworkDelay is 0 unless the node has recently called its peers.
	CPUDelay, NetworkDelay time.Duration
	// ClientRate is the number of S3 requests per second. It does not fall while the node sheds.
	ClientRate int
	NodeLevel  Level
	// Device is the one that the request has named, or 0. DiskDelays holds the delays of its reads and of its writes.
	// Each is 0 unless the device has recently served such a request of a client.
	Device      uint32
	DiskDelays  [diskAccessCount]time.Duration
	DeviceLevel Level
}

// Address names a device and its node. Device is 0 for the node alone.
type Address struct{ Node, Device uint32 }

// Cluster is what a Monitor needs from the catalog and the transport. No method blocks.
type Cluster interface {
	// IsSameSite reports whether node is in the site of this process.
	IsSameSite(node uint32) bool
	// IsSameClass reports whether two devices are the same kind of disk.
	IsSameClass(device, other uint32) bool
	// ListNeighbors returns a few devices of other nodes, which serve as the reference of a node that makes few calls.
	ListNeighbors() []Address
	// RequestStatement starts a call, whose reply the transport passes to RecordReply.
	RequestStatement(Address)
}

// Monitor holds the load of one process and the statements of its peers. It is safe for concurrent use.
// The queries of a nil Monitor report no load.
type Monitor struct {
	// node is 0 in a process that is no node.
	node      uint32
	isStopped atomic.Bool
	tickCount atomic.Int64

	meter              meter
	disks              table[diskMeter]
	clientRequestCount atomic.Int64

	peers   table[peer]
	devices table[peerDevice]
	// typicalDelay approximates the median of the delays that the replies predict.
	typicalDelay atomic.Int64

	// The ticks write these fields.
	nodeLevel                atomic.Uint32
	networkDelay, clientRate atomic.Int64
	shedsGateway             atomic.Bool

	// mutex guards the remaining fields, and diskMeter.controller.
	mutex      sync.Mutex
	controller controller
	gateway    gatewayState
	transits   recentDelays
	// sustainedCPUDelay is a longer average than Delay.
	sustainedCPUDelay time.Duration
}

// NewMonitor returns the Monitor of node, or that of a process without devices if node is 0.
func NewMonitor(node uint32) *Monitor { return &Monitor{node: node} }

// Node returns the argument of NewMonitor.
func (m *Monitor) Node() uint32 { return m.node }

// Run evaluates the measurements in each TickInterval, until Stop.
func (m *Monitor) Run(runtime sched.Runtime, cluster Cluster) {
	for previous := runtime.Now(); !m.isStopped.Load(); {
		runtime.Sleep(TickInterval)
		now := runtime.Now()
		m.Tick(now.Sub(previous), cluster)
		previous = now
	}
}

// Tick evaluates the measurements of the last elapsed time.
func (m *Monitor) Tick(elapsed time.Duration, cluster Cluster) {
	m.tickCount.Add(1)
	m.refreshStatements(cluster)
	if m.node != 0 {
		m.evaluateNode(elapsed, cluster)
	}
}

// Stop ends Run and RunProbe. It does not wait for them.
func (m *Monitor) Stop() { m.isStopped.Store(true) }

// MakeStatement returns the load of this node, and of device unless that is 0.
func (m *Monitor) MakeStatement(device uint32) Statement {
	s := Statement{
		CPUDelay: m.Delay(), NetworkDelay: time.Duration(m.networkDelay.Load()), ClientRate: int(m.clientRate.Load()),
		NodeLevel: Level(m.nodeLevel.Load()),
	}
	if disk := m.disks.find(device); disk != nil {
		s.Device, s.DeviceLevel = device, Level(disk.level.Load())
		for index := range s.DiskDelays {
			s.DiskDelays[index] = time.Duration(disk.accesses[index].statedDelay.Load())
		}
	}
	return s
}

// IsShedding reports whether this node is slow against its peers.
func (m *Monitor) IsShedding() bool { return m != nil && Level(m.nodeLevel.Load()) > LevelNone }

// ShedsGateway reports whether other gateways should take the S3 traffic of this node.
func (m *Monitor) ShedsGateway() bool { return m != nil && m.shedsGateway.Load() }

// RecordClientRequest counts one S3 request.
func (m *Monitor) RecordClientRequest() {
	if m != nil {
		m.clientRequestCount.Add(1)
	}
}
