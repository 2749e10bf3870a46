package cpuload

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const isSupported = true

// timerSlack replaces the kernel's default of 50 µs. A processor whose thread blocks in a system call is
// handed over after at most twice this time.
const timerSlack = 250 * time.Microsecond

// SetTimerSlack lets the kernel end the sleeps of all threads late. The Go runtime's monitor thread sleeps
// for 20 µs at a time while a process makes blocking system calls, and so takes 6 to 9% of a node's CPU.
func SetTimerSlack() {
	// A build with cgo gets ENOTSUP, and keeps the default.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sleepWithProcessor makes a raw system call, so the thread keeps its processor. The signal with which the runtime
// preempts a goroutine or stops the world ends the sleep early.
func sleepWithProcessor(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

// pollTrigger makes the scheduler poll the network, by waiting for an eventfd that is already signaled.
type pollTrigger struct {
	file       *os.File
	connection syscall.RawConn
	// signalOnce is bound once, to save an allocation for each tick.
	signalOnce func(descriptor uintptr) bool
}

func newPollTrigger() (*pollTrigger, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	t := &pollTrigger{file: os.NewFile(uintptr(descriptor), "poll-trigger")}
	t.connection, _ = t.file.SyscallConn() // It fails only for a nil file.
	isWaiting, increment := false, uint64(1)
	// The poller is edge-triggered, so the eventfd is never read. Its 64-bit counter cannot overflow.
	t.signalOnce = func(descriptor uintptr) bool {
		isWaiting = !isWaiting
		if isWaiting {
			_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		}
		return !isWaiting
	}
	return t, nil
}

// pollNetwork returns once the goroutines whose descriptors are ready have become runnable.
func (t *pollTrigger) pollNetwork() error { return t.connection.Read(t.signalOnce) }

func (t *pollTrigger) close() {
	_ = t.file.Close() // It holds no data.
}
