package loadsignal

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minReferenceCount is the number of peers without which nothing is slow.
	minReferenceCount = 2
	// A handler waits for a processor about handlerWaitCount times while it uses the disk.
	handlerWaitCount = 4
	// The statements of the disk and the network are averages over statementSmoothingTime.
	statementSmoothingTime = time.Second
	// neighborAge is the number of ticks after which a node with a high delay requests the statement of a neighbor.
	neighborAge = 4
)

// computeReference returns the delay that three quarters of the peers do not exceed. A peer that sheds counts as unbounded,
// so about a quarter of the nodes shed at most, and none in a general overload.
func computeReference(delays []time.Duration) time.Duration {
	if len(delays) < minReferenceCount {
		return unbounded
	}
	slices.Sort(delays)
	return delays[len(delays)*3/4]
}

// peerSample is the state of one peer in one tick.
type peerSample struct {
	isShedding, isSameSite bool
	cpuDelay, networkDelay time.Duration
	clientRate             int
}

// samplePeers returns the peers with a valid statement, and the mean transit time of this tick.
func (m *Monitor) samplePeers(cluster Cluster) (samples []peerSample, transit time.Duration) {
	var sum, longest, count time.Duration
	for node, p := range m.peers.visitElements {
		mean, hasTransit := p.transits.takeMean()
		if m.getAge(&p.statementState) >= maxAge {
			continue
		}
		s := peerSample{isShedding: Level(p.level.Load()) > LevelNone, isSameSite: cluster.IsSameSite(node)}
		p.mutex.Lock()
		s.cpuDelay, s.networkDelay, s.clientRate = p.cpuDelay, p.networkDelay, p.clientRate
		p.mutex.Unlock()
		if s.isShedding {
			s.cpuDelay, s.networkDelay = unbounded, unbounded
		} else if hasTransit && s.isSameSite {
			sum, longest, count = sum+mean, max(longest, mean), count+1
		}
		samples = append(samples, s)
	}
	// Each peer has the same weight, and the worst has none, so that the fault of a busy peer is not taken for one of this node.
	if count > 1 {
		transit = (sum - longest) / (count - 1)
	}
	return samples, transit
}

// selectComparison returns the worse one. A lack of processor time lengthens the transit time by more than the probe shows, because
// calls come in the bursts that exhaust a quota. So the network is the cause only if the processors are as prompt as those of the peers.
func selectComparison(cpu, network comparison, sustainedCPUDelay time.Duration) comparison {
	if cpu.isExcessive() || !cpu.isNormal() && !network.isExcessive() {
		return cpu
	}
	if max(cpu.delay, sustainedCPUDelay) > max(2*cpu.reference, minSlowDelays[CauseNetwork]) {
		network.cause = CauseCPU
	}
	return network
}

func (m *Monitor) evaluateNode(elapsed time.Duration, cluster Cluster) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	cpuDelay, found := m.meter.sum.takeMean()
	if !found {
		cpuDelay = m.Delay()
	}
	peers, transit := m.samplePeers(cluster)
	var cpuDelays, networkDelays []time.Duration
	for _, p := range peers {
		cpuDelays = append(cpuDelays, p.cpuDelay)
		if p.isSameSite {
			networkDelays = append(networkDelays, p.networkDelay)
		}
	}
	cpu := comparison{CauseCPU, cpuDelay, computeReference(cpuDelays)}
	network := comparison{CauseNetwork, transit, computeReference(networkDelays)}
	m.networkDelay.Store(int64(smoothDelay(time.Duration(m.networkDelay.Load()), transit, elapsed, statementSmoothingTime)))
	m.sustainedCPUDelay = smoothDelay(m.sustainedCPUDelay, cpuDelay, elapsed, statementSmoothingTime)
	m.controller.update(elapsed, selectComparison(cpu, network, m.sustainedCPUDelay))
	m.nodeLevel.Store(uint32(m.controller.level))
	m.gateway.updateShedding(elapsed, m.clientRequestCount.Swap(0), m.controller.level, peers, cpu.computeThreshold())
	m.clientRate.Store(int64(m.gateway.clientRate))
	m.shedsGateway.Store(m.gateway.isShedding)

	needsReference := m.controller.level > LevelNone || cpuDelay > minSlowDelays[CauseCPU] || transit > minSlowDelays[CauseNetwork]
	for id, disk := range m.disks.visitElements {
		m.evaluateDisk(id, disk, elapsed, cpuDelay, cluster)
		needsReference = needsReference || time.Duration(disk.delay.Load()) > minSlowDelays[CauseDisk]
	}
	if needsReference {
		m.requestNeighborStatements(cluster)
	}
}

func (m *Monitor) evaluateDisk(id uint32, disk *diskMeter, elapsed, cpuDelay time.Duration, cluster Cluster) {
	// The longer of the two does not depend on their mix.
	handlerTime := max(disk.reads.takeRecentMean(elapsed), disk.writes.takeRecentMean(elapsed))
	current, smoothed := comparison{cause: CauseDisk, reference: unbounded}, time.Duration(0)
	if handlerTime > 0 {
		current.delay = max(handlerTime-handlerWaitCount*cpuDelay, 1)
		smoothed = smoothDelay(cmp.Or(time.Duration(disk.delay.Load()), current.delay), current.delay, elapsed, statementSmoothingTime)
	}
	if current.delay > minSlowDelays[CauseDisk]/2 {
		current.reference = m.computeDiskReference(id, cluster)
	}
	disk.controller.update(elapsed, current)
	disk.delay.Store(int64(smoothed))
	disk.level.Store(uint32(disk.controller.level))
}

func (m *Monitor) computeDiskReference(id uint32, cluster Cluster) time.Duration {
	var delays []time.Duration
	for otherID, other := range m.devices.visitElements {
		switch delay := time.Duration(other.delay.Load()); {
		case m.getAge(&other.statementState) >= maxAge || !cluster.IsSameClass(id, otherID):
		case Level(other.level.Load()) > LevelNone:
			delays = append(delays, unbounded)
		case delay > 0:
			delays = append(delays, delay)
		}
	}
	return computeReference(delays)
}

// requestNeighborStatements also provides the transit times of a node that has shed its own calls because of its network.
func (m *Monitor) requestNeighborStatements(cluster Cluster) {
	needsTransits := m.controller.level > LevelNone && m.controller.evidence.cause == CauseNetwork
	for _, neighbor := range cluster.ListNeighbors() {
		device := m.devices.find(neighbor.Device)
		if needsTransits || m.tickCount.Load()%neighborAge == 0 && (device == nil || m.getAge(&device.statementState) >= neighborAge) {
			cluster.RequestStatement(neighbor)
		}
	}
}

// WasRecentlySlow reports whether this node or its device sheds work, or has done so within the last episodeGap. It should not
// take over work that is expensive to move again.
func (m *Monitor) WasRecentlySlow(device uint32) bool {
	if m == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	disk := m.disks.find(device)
	return m.controller.holdTime > 0 || disk != nil && disk.controller.holdTime > 0
}

// Slowness describes a node or device that has stayed slow.
type Slowness struct {
	// Device is 0 for the node.
	Device uint32
	Cause  Cause
	Level  Level
	// Delay was the last excessive one, when three quarters of the peers had at most PeerDelay.
	Delay, PeerDelay time.Duration
}

// ListSlowness omits an episode that has not yet outlasted a short disturbance.
func (m *Monitor) ListSlowness() (entries []Slowness) {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addEntry := func(device uint32, c *controller) {
		if c.isConfirmed && (c.level > LevelNone || c.normalTime < confirmationTime) {
			entries = append(entries, Slowness{device, c.evidence.cause, c.level, c.evidence.delay, c.evidence.reference})
		}
	}
	addEntry(0, &m.controller)
	for id, disk := range m.disks.visitElements {
		addEntry(id, &disk.controller)
	}
	return entries
}
