package cpuload

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	experimentTiming atomic.Pointer[timing]
	experimentPath   = os.Getenv("TIMING_FILE")
)

// loadExperimentTiming reads the tick, the busy limit, the standby's interval and the watchdog's delay, in microseconds.
func loadExperimentTiming() {
	text, _ := os.ReadFile(experimentPath)
	var tick, busy, standby, watchdog time.Duration
	if count, _ := fmt.Sscanf(string(text), "%d,%d,%d,%d", &tick, &busy, &standby, &watchdog); count == 4 {
		experimentTiming.Store(&timing{tick * 1000, busy * 1000, standby * 1000, watchdog * 1000})
	} else {
		experimentTiming.Store(nil)
	}
}

var watchdogDescriptor, _ = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)

func armWatchdog(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_ = unix.TimerfdSettime(watchdogDescriptor, 0, &setting, nil)
}

func waitForWatchdog(duration time.Duration) {
	timeout, request := unix.NsecToTimespec(int64(duration)), unix.PollFd{Fd: int32(watchdogDescriptor), Events: unix.POLLIN}
	count, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if count == 1 {
		armWatchdog(time.Millisecond)
	}
}
