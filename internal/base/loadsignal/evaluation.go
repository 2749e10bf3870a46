package loadsignal

import "time"

const (
	// A handler waits for a processor about handlerWaitCount times while it uses the disk.
	handlerWaitCount = 4
	// statementSmoothingTime is the time constant with which the stated delays of the disk and the network fall.
	statementSmoothingTime = time.Second
)

// peerSample is the state of one peer in one tick.
type peerSample struct {
	isShedding, isSameSite bool
	age                    int64
	cpuDelay, networkDelay statedDelay
	clientRate             int
}

// samplePeers returns the peers with a valid statement, and the mean transit time of this tick, which is 0 if it is unknown.
func (m *Monitor) samplePeers(cluster Cluster) (samples []peerSample, transit time.Duration) {
	var sum, longest, count time.Duration
	for node, p := range m.peers.visitElements {
		mean, hasTransit := p.transits.takeMean()
		age := m.getAge(&p.statementState)
		if age >= maxAge {
			continue
		}
		s := peerSample{isShedding: Level(p.level.Load()) > LevelNone, isSameSite: cluster.IsSameSite(node), age: age}
		p.mutex.Lock()
		s.cpuDelay, s.networkDelay, s.clientRate = p.cpuDelay, p.networkDelay, p.clientRate
		p.mutex.Unlock()
		if hasTransit && s.isSameSite && !s.isShedding {
			sum, longest, count = sum+mean, max(longest, mean), count+1
		}
		samples = append(samples, s)
	}
	// Each peer has the same weight, and the worst has none, so that the fault of a busy peer is not taken for one of this node.
	if count > 1 {
		transit = max((sum-longest)/(count-1), 1)
	}
	return samples, transit
}

// computeStatedDelay returns the statement that follows previous. It rises at once, so that the peers learn of a general slowdown
// before their own levels rise. It is 0, which means unknown, if current is.
func computeStatedDelay(previous, current, elapsed time.Duration) time.Duration {
	if current == 0 {
		return 0
	}
	return max(current, smoothDelay(previous, current, elapsed, statementSmoothingTime))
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
	if transit > 0 {
		m.transits.addSample(transit, 1)
	}
	transit = m.transits.takeRecentMean(elapsed)
	var cpuDelays, networkDelays peerDelays
	for _, p := range peers {
		cpuDelays.addPeer(p.cpuDelay, p.isShedding, p.age)
		if p.isSameSite {
			networkDelays.addPeer(p.networkDelay, p.isShedding, p.age)
		}
	}
	cpu := comparison{CauseCPU, cpuDelay, cpuDelays.computeReference()}
	network := comparison{CauseNetwork, transit, networkDelays.computeReference()}
	m.networkDelay.Store(int64(computeStatedDelay(time.Duration(m.networkDelay.Load()), transit, elapsed)))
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

// evaluateDisk compares reads with reads and writes with writes, because an fsync can take 100 times as long as a cached read.
func (m *Monitor) evaluateDisk(id uint32, disk *diskMeter, elapsed, cpuDelay time.Duration, cluster Cluster) {
	worst, longest := comparison{cause: CauseDisk, reference: unbounded}, time.Duration(0)
	for index := range disk.accesses {
		access, current := &disk.accesses[index], comparison{cause: CauseDisk, reference: unbounded}
		if handlerTime := access.takeRecentMean(elapsed); handlerTime > 0 {
			current.delay = max(handlerTime-handlerWaitCount*cpuDelay, 1)
		}
		if current.delay > minSlowDelays[CauseDisk]/2 {
			current.reference = m.computeDiskReference(id, index, cluster)
		}
		if current.isExcessive() && !worst.isSevere() || worst.isNormal() {
			worst = current
		}
		longest = max(longest, current.delay)
		access.statedDelay.Store(int64(computeStatedDelay(time.Duration(access.statedDelay.Load()), current.delay, elapsed)))
	}
	disk.controller.update(elapsed, worst)
	if previous := time.Duration(disk.delay.Load()); longest > 0 && previous > 0 {
		longest = smoothDelay(previous, longest, elapsed, statementSmoothingTime)
	}
	disk.delay.Store(int64(longest))
	disk.level.Store(uint32(disk.controller.level))
}

// computeDiskReference takes an index of Statement.DiskDelays.
func (m *Monitor) computeDiskReference(id uint32, index int, cluster Cluster) time.Duration {
	var delays peerDelays
	for otherID, other := range m.devices.visitElements {
		if age := m.getAge(&other.statementState); otherID != id && age < maxAge && cluster.IsSameClass(id, otherID) {
			delay := time.Duration(other.delays[index].Load())
			delays.addPeer(statedDelay{delay, delay}, Level(other.level.Load()) > LevelNone, age)
		}
	}
	return delays.computeReference()
}

// requestNeighborStatements also provides the transit times of a node that has shed its own calls because of its network.
func (m *Monitor) requestNeighborStatements(cluster Cluster) {
	needsTransits := m.controller.level > LevelNone && m.controller.evidence.cause == CauseNetwork
	if needsTransits || m.tickCount.Load()%recentAge == 0 {
		for _, neighbor := range cluster.ListNeighbors() {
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
