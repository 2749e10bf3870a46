package cpuload

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// PolledTimer ends its sleeps through the network poller, so their lateness is that of an arriving message. A timer of the runtime
// would bypass the run queue, and would wait for the standby of the batching poller.
type PolledTimer struct {
	descriptor int
	file       *os.File
}

// NewPolledTimer returns a timer for one goroutine, which must Close it.
func NewPolledTimer() (*PolledTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &PolledTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "polled-timer")}, nil
}

// Sleep blocks for a positive duration. It returns the longest lateness that the batching poller may have added.
func (t *PolledTimer) Sleep(duration time.Duration) (batchingDelay time.Duration) {
	// Both calls fail only for invalid arguments.
	_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil)
	var expirationCount [8]byte
	_, _ = t.file.Read(expirationCount[:])
	if sleepTime := time.Duration(currentSleepTime.Load()); sleepTime != 0 {
		return sleepTime + timerSlack
	}
	return 0
}

// Close frees the descriptor.
func (t *PolledTimer) Close() {
	_ = t.file.Close() // It holds no data.
}
