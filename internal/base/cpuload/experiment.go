package cpuload

import (
	"context"
	"os"
	"fmt"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"syscall"
	"runtime/debug"
	"golang.org/x/sys/unix"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Knobs holds the experiment's parameters, by letter.
var Knobs [128]atomic.Int64

func runExperiment(ctx context.Context, path string) {
	previous, cancel := "", func() {}
	maxCount := runtime.GOMAXPROCS(0)
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		content, _ := os.ReadFile(path)
		variant := strings.TrimSpace(string(content))
		if variant == previous || variant == "" {
			continue
		}
		previous = variant
		cancel()
		time.Sleep(20 * time.Millisecond)
		for index := range Knobs {
			Knobs[index].Store(0)
		}
		for _, field := range strings.Split(variant, ",") {
			value, _ := strconv.Atoi(field[1:])
			Knobs[field[0]].Store(int64(value))
		}
		applySystemKnobs()
		wakeFlushers()
		get := func(name byte, fallback int) int {
			if value := int(Knobs[name].Load()); value != 0 {
				return value
			}
			return fallback
		}
		tickInterval = time.Duration(get('t', 500)) * time.Microsecond
		maxBusyTime = time.Duration(get('b', 1000)) * time.Microsecond
		standbyInterval = time.Duration(get('s', 1000)) * time.Microsecond
		runtime.GOMAXPROCS(get('P', maxCount))
		if get('P', 0) == 0 {
			standbyCount = 1
			var inner context.Context
			inner, cancel = context.WithCancel(ctx)
			go runGovernor(inner)
			continue
		}
		standbyCount = get('P', 0) - get('p', 0)
		cancel = startPollers(get('p', 0)).stop
	}
}

func applySystemKnobs() {
	slack := Knobs['k'].Load()
	if slack == 0 {
		slack = 250
	}
	slackTime = time.Duration(slack-250) * time.Microsecond
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack*1000), 0)
	if percent := Knobs['g'].Load(); percent != 0 {
		debug.SetGCPercent(int(percent))
	}
	content, _ := os.ReadFile("/proc/self/maps")
	for _, line := range strings.Split(string(content), "\n") {
		fields := strings.Fields(line)
		if len(fields) < 5 {
			continue
		}
		var start, end uintptr
		_, _ = fmt.Sscanf(fields[0], "%x-%x", &start, &end)
		isHeap := fields[1] == "rw-p" && strings.Contains(line, "Go: heap]") || fields[1] == "rw-p" && len(fields) == 5 && end-start >= 4<<20
		if Knobs['H'].Load() != 0 && isHeap {
			syscall.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
			syscall.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
		if Knobs['X'].Load() != 0 && len(fields) == 6 && start < 1<<30 && fields[1][1] == '-' {
			syscall.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
			_, _, errno := syscall.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
			fmt.Fprintln(os.Stderr, "collapse", line, errno)
		}
	}
}

var (
	slackTime time.Duration
	progress atomic.Int64
	suspensions = promauto.NewCounter(prometheus.CounterOpts{Name: "suspensions"})
	idleWake  = make(chan struct{})
)

// Yield waits for the end of the tick.
func Yield() {
	if Knobs['f'].Load() == 0 {
		runtime.Gosched()
		return
	}
	<-idleWake
}

func wakeFlushers() {
	woke := false
	for {
		select {
		case idleWake <- struct{}{}:
			woke = true
			continue
		default:
		}
		break
	}
	if woke {
		yieldUntilIdle()
	}
}
