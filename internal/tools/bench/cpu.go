package bench

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// cpuMeter sums the user and system time that processes consume after its first sample.
type cpuMeter struct {
	pids         []int
	lastSeconds  map[int]float64
	totalSeconds float64
}

// takeSample skips processes that have exited; their time up to the previous sample stays counted.
func (m *cpuMeter) takeSample() {
	for _, pid := range m.pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, err := process.Stat()
		if err != nil {
			continue
		}
		if previous, ok := m.lastSeconds[pid]; ok {
			m.totalSeconds += max(0, stat.CPUTime()-previous)
		}
		m.lastSeconds[pid] = stat.CPUTime()
	}
}

// measureCPU returns the CPU time that the servers and this process consume until ctx ends.
func measureCPU(ctx context.Context, serverPIDs []int) (serverSeconds, generatorSeconds float64) {
	servers := cpuMeter{pids: serverPIDs, lastSeconds: map[int]float64{}}
	generator := cpuMeter{pids: []int{os.Getpid()}, lastSeconds: map[int]float64{}}
	for isRunning := true; ; isRunning = sleepFor(ctx, time.Second) {
		servers.takeSample()
		generator.takeSample()
		if !isRunning {
			return servers.totalSeconds, generator.totalSeconds
		}
	}
}
