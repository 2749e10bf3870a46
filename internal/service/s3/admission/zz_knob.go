package admission

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

var knob [4]atomic.Int64

func init() {
	path := os.Getenv("OV_KNOB")
	if path == "" {
		return
	}
	go func() {
		for {
			var v [4]int64
			text, _ := os.ReadFile(path)
			fmt.Sscan(string(text), &v[0], &v[1], &v[2], &v[3])
			for i := range v {
				knob[i].Store(v[i])
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
}

func knobMs(i int, d time.Duration) time.Duration {
	if k := knob[i].Load(); k > 0 {
		return time.Duration(k) * time.Millisecond
	}
	return d
}
