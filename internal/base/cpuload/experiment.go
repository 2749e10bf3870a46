package cpuload

import (
	"fmt"
	"os"
	"time"
)

// loadExperimentTiming reads the tick, the standby's interval, the busy limit and the limit of an empty round, in microseconds.
func loadExperimentTiming() *timing {
	text, _ := os.ReadFile(os.Getenv("TIMING_FILE"))
	var tick, standby, busy, empty time.Duration
	if count, _ := fmt.Sscanf(os.Getenv("TIMING")+string(text), "%d,%d,%d,%d", &tick, &standby, &busy, &empty); count == 4 {
		return &timing{tick * 1000, standby * 1000, busy * 1000, empty * 1000}
	}
	return nil
}
