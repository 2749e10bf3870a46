package loadsignal

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// These ages are numbers of ticks. A peer stays delayed for delayedAge after its last reply. Callers avoid one that sheds,
	// so they request its statement from refreshAge. Any statement is void from maxAge.
	delayedAge = 2
	refreshAge = 8
	maxAge     = 40

	// A peer is delayed above delayedFactor times the typical delay, plus delayedMargin.
	delayedFactor = 3
	delayedMargin = 5 * time.Millisecond
	// maxTransitSample bounds the effect of one pause.
	maxTransitSample = 50 * time.Millisecond
	// Each reply has a weight of 1/replyWindow, which covers about a second in a cluster of 240 nodes.
	replyWindow = 8
)

// statementState is the part of a statement that callers read without a lock.
type statementState struct {
	level atomic.Uint32
	// heardAt is Monitor.tickCount at the last reply.
	heardAt atomic.Int64
}

func (s *statementState) recordLevel(level Level, tickCount int64) {
	// A store for each reply would move the cache line between all processors.
	if Level(s.level.Load()) != level {
		s.level.Store(uint32(level))
	}
	if s.heardAt.Load() != tickCount {
		s.heardAt.Store(tickCount)
	}
}

// peer holds the statements of one node, and the transit times of the calls to it.
type peer struct {
	statementState
	isDelayed atomic.Bool
	// transits covers the current tick.
	transits delaySum

	mutex                  sync.Mutex
	cpuDelay, networkDelay statedDelay
	// transit is a moving average.
	transit    time.Duration
	clientRate int
}

// peerDevice holds the last statement about one device.
type peerDevice struct {
	statementState
	node   atomic.Uint32
	delays [diskAccessCount]atomic.Int64
}

// UnknownTransit is the transit time of a call whose duration depends on its size.
const UnknownTransit time.Duration = -1

// RecordReply notes the statement of node. transit is the latency of the call without its queue time and handler time, or UnknownTransit.
func (m *Monitor) RecordReply(node uint32, s Statement, transit time.Duration) {
	p, tickCount := m.peers.findOrAdd(node), m.tickCount.Load()
	p.mutex.Lock()
	if tickCount-p.heardAt.Load() >= refreshAge {
		p.cpuDelay, p.networkDelay, p.transit = statedDelay{}, statedDelay{}, 0
	}
	p.cpuDelay.recordStatement(max(s.CPUDelay, 1))
	p.networkDelay.recordStatement(s.NetworkDelay)
	p.clientRate = s.ClientRate
	if transit != UnknownTransit {
		// Each side waits for a processor once to read and once to write.
		transit = min(max(transit-2*(s.CPUDelay+m.Delay()), 0), maxTransitSample)
		p.transit += (transit - p.transit) / replyWindow
		p.transits.addSample(transit, 1)
	}
	expectedDelay := s.CPUDelay + p.transit
	p.mutex.Unlock()
	p.recordLevel(s.NodeLevel, tickCount)
	m.classifyDelay(p, expectedDelay)
	if s.Device != 0 {
		device := m.devices.findOrAdd(s.Device)
		device.node.Store(node)
		for index, delay := range s.DiskDelays {
			device.delays[index].Store(int64(delay))
		}
		device.recordLevel(s.DeviceLevel, tickCount)
	}
}

func (m *Monitor) classifyDelay(p *peer, expectedDelay time.Duration) {
	// The bound keeps slow peers from raising their own threshold. A lost concurrent update is harmless.
	typical := time.Duration(m.typicalDelay.Load())
	bound := max(typical, delayedMargin) / 4
	m.typicalDelay.Store(int64(typical + min(max(expectedDelay-typical, -bound), bound)/16))
	if isDelayed := expectedDelay > delayedFactor*typical+delayedMargin; isDelayed != p.isDelayed.Load() {
		p.isDelayed.Store(isDelayed)
	}
}

func (m *Monitor) getAge(s *statementState) int64 { return m.tickCount.Load() - s.heardAt.Load() }

// refreshStatements voids the old statements, and requests those of the nodes and devices that callers avoid.
func (m *Monitor) refreshStatements(cluster Cluster) {
	refresh := func(s *statementState, address Address) {
		switch age := m.getAge(s); {
		case Level(s.level.Load()) == LevelNone:
		case age >= maxAge:
			s.level.Store(uint32(LevelNone))
		case age > 0 && age%refreshAge == 0 && address.Node != m.node:
			cluster.RequestStatement(address)
		}
	}
	for node, p := range m.peers.visitElements {
		refresh(&p.statementState, Address{Node: node})
		if m.getAge(&p.statementState) > delayedAge {
			p.isDelayed.Store(false)
		}
	}
	for id, device := range m.devices.visitElements {
		refresh(&device.statementState, Address{Node: device.node.Load(), Device: id})
	}
}

// FindLevel returns the higher one of the levels that a node, which may be this one, has stated for itself and for its device.
func (m *Monitor) FindLevel(address Address) (level Level) {
	if m == nil {
		return LevelNone
	}
	if address.Node == m.node {
		s := m.MakeStatement(address.Device)
		return max(s.NodeLevel, s.DeviceLevel)
	}
	if p := m.peers.find(address.Node); p != nil {
		level = Level(p.level.Load())
	}
	if device := m.devices.find(address.Device); device != nil {
		level = max(level, Level(device.level.Load()))
	}
	return level
}

// IsDelayed reports whether the last replies of another node predict a much longer delay than those of most nodes.
// It has no hysteresis, so it suits only the choices that cause no further work, such as the source of a read.
func (m *Monitor) IsDelayed(node uint32) bool {
	if m == nil {
		return false
	}
	p := m.peers.find(node)
	return p != nil && p.isDelayed.Load()
}
