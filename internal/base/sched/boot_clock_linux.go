package sched

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// bootedAt has a monotonic reading, so the results of BootNow equal those of Now until the first suspension.
var bootedAt = time.Now().Add(-readUptime())

func readUptime() time.Duration {
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
		panic(fmt.Sprintf("sched: read CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(uptime.Nano())
}

// BootNow implements Runtime.
func (System) BootNow() time.Time { return bootedAt.Add(readUptime()) }
