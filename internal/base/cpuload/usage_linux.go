package cpuload

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCoreTimes returns zeros if /proc/stat is not readable.
func readCoreTimes() (times coreTimes) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	statistics, _ := filesystem.Stat() // After an error it has no core.
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			times.idle += core.Idle + core.Iowait
			times.total += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		}
	}
	return times
}
