package cpuload

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var blockingCallCount, isStandbyInLongSleep atomic.Int32

// BeginBlockingCall wakes the standby.
func BeginBlockingCall() {
	blockingCallCount.Add(1)
	if isStandbyInLongSleep.Swap(0) == 1 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&blockingCallCount)), 129, 1, 0, 0, 0)
	}
}

// EndBlockingCall follows BeginBlockingCall.
func EndBlockingCall() { blockingCallCount.Add(-1) }

func sleepUntilBlockingCall(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	isStandbyInLongSleep.Store(1)
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&blockingCallCount)), 128, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	isStandbyInLongSleep.Store(0)
}
