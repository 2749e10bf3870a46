package cpuload

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var currentSlack = 250

// overrideTiming applies VARIANT_FILE: o1 is off, F1 forces batching, and t, b and k are the tick, busy time and slack in µs.
func overrideTiming(chosen *timing) *timing {
	content, _ := os.ReadFile(os.Getenv("VARIANT_FILE"))
	knobs := map[byte]int{'k': 250}
	for _, field := range strings.Split(strings.TrimSpace(string(content)), ",") {
		if len(field) > 1 {
			knobs[field[0]], _ = strconv.Atoi(field[1:])
		}
	}
	if knobs['k'] != currentSlack {
		currentSlack = knobs['k']
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(currentSlack*1000), 0)
	}
	if knobs['F'] != 0 {
		chosen = busyTiming
	}
	if knobs['o'] != 0 || chosen == nil {
		return nil
	}
	result := *chosen
	if knobs['t'] != 0 {
		result.tickInterval = time.Duration(knobs['t']) * time.Microsecond
	}
	if knobs['b'] != 0 {
		result.maxBusyTime = time.Duration(knobs['b']) * time.Microsecond
	}
	return &result
}
