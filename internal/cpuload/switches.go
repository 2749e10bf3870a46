package cpuload

import (
	"encoding/json"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
)

// Switches are read from /tmp/steady/switches.json at SIGUSR1. A negative Flush or Commit is adaptive.
type Switches struct{ Flush, Commit, Threads, Align, Cache, Pad, Raw, Block int }

var X atomic.Pointer[Switches]

func init() {
	X.Store(&Switches{Flush: -1, Commit: -1})
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for range signals {
			var next Switches
			data, _ := os.ReadFile("/tmp/steady/switches.json")
			if json.Unmarshal(data, &next) == nil {
				X.Store(&next)
				runtime.GOMAXPROCS(next.Threads)
			}
		}
	}()
}
