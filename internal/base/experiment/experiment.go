// Package experiment is a prototype: it reloads transfer parameters from the JSON file in RINGSTORE_EXPERIMENT.
package experiment

import (
	"encoding/json"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

type Parameters struct {
	Congestion                                                       string
	NotSent, SocketBuffer, HotSpan, ColdFragments, Window, WriteSize int
	SkipsCRCs, SkipsCount, SharedPool                                bool
}

var Current atomic.Pointer[Parameters]

func init() {
	previous := "?"
	reload := func() {
		content, _ := os.ReadFile(os.Getenv("RINGSTORE_EXPERIMENT"))
		if string(content) != previous {
			previous = string(content)
			p := &Parameters{Congestion: "bbr", SocketBuffer: 256 << 10, HotSpan: 1 << 20, ColdFragments: 8, Window: 2, WriteSize: 1 << 30}
			_ = json.Unmarshal(content, p)
			Current.Store(p)
		}
	}
	reload()
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			reload()
		}
	}()
}

func Apply(descriptor uintptr, applied **Parameters) {
	if p := Current.Load(); p != *applied {
		*applied = p
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, p.Congestion)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, p.NotSent)
	}
}
