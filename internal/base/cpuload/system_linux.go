package cpuload

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// timerSlack replaces the kernel's default of 50 µs. A processor whose thread blocks in a system call is
// handed over after at most twice this time.
const timerSlack = 250 * time.Microsecond

// SetTimerSlack lets the kernel end the sleeps of all threads late. The Go runtime's monitor thread sleeps
// for 20 µs at a time while a process makes blocking system calls, and so takes 6 to 9% of a node's CPU.
func SetTimerSlack() {
	// A build with cgo gets ENOTSUP, and keeps the default.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

func readSystemTimes() (times cpuTimes, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return times, err
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	statistics, err := filesystem.Stat()
	for index, cpu := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			times.busy += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			times.idle += cpu.Idle + cpu.Iowait
		}
	}
	return times, err
}
