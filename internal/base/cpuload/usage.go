package cpuload

import (
	"runtime"
	"time"
)

// Usage describes the processors of this process during an interval.
type Usage struct {
	// ProcessorCount is the number of cores that the process may use.
	ProcessorCount int
	// UsedCores is the CPU time of the process per second.
	UsedCores float64
	// IdleShare is the idle part of the cores on which the process may run, or of ProcessorCount if that part is smaller.
	IdleShare float64
}

// UsageMeter measures consecutive intervals. It is not safe for concurrent use.
type UsageMeter struct {
	processorCount int
	cpuTime        time.Duration
	cores          coreTimes
}

// coreTimes holds sums over the cores on which the process may run, in seconds. Time that a hypervisor takes is not idle.
type coreTimes struct{ idle, total float64 }

// NewUsageMeter must be called before the process serves requests, because the governor then changes GOMAXPROCS.
func NewUsageMeter() *UsageMeter {
	return &UsageMeter{processorCount: runtime.GOMAXPROCS(0), cpuTime: readCPUTime(), cores: readCoreTimes()}
}

// MeasureUsage takes the time since its previous call.
func (m *UsageMeter) MeasureUsage(interval time.Duration) Usage {
	previous := *m
	m.cpuTime, m.cores = readCPUTime(), readCoreTimes()
	usage := Usage{ProcessorCount: m.processorCount, UsedCores: (m.cpuTime - previous.cpuTime).Seconds() / interval.Seconds()}
	usage.IdleShare = max(1-usage.UsedCores/float64(m.processorCount), 0)
	if total := m.cores.total - previous.cores.total; total > 0 {
		usage.IdleShare = min(usage.IdleShare, max(m.cores.idle-previous.cores.idle, 0)/total)
	}
	return usage
}
