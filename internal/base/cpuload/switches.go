package cpuload

import (
	"os"
	"strings"
	"sync/atomic"
)

// These switches exist only for a measurement. The file RINGSTORE_SWITCHES names those that are on.
var NoBatching, EarlyBlobHedges, LargeBudget atomic.Bool

func loadSwitches() {
	data, _ := os.ReadFile(os.Getenv("RINGSTORE_SWITCHES"))
	NoBatching.Store(strings.Contains(string(data), "nobatch"))
	EarlyBlobHedges.Store(strings.Contains(string(data), "blob"))
	LargeBudget.Store(strings.Contains(string(data), "budget"))
}
