package node

import (
	"fmt"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/catalog"
)

// startDelayProbe measures the scheduling delay of this process until environment.Load stops.
func startDelayProbe(environment catalog.Environment) error {
	timer, err := cpuload.NewPolledTimer()
	if err != nil {
		return fmt.Errorf("start the probe of the scheduling delay: %w", err)
	}
	go func() {
		defer timer.Close()
		environment.Load.RunProbeWithTimer(environment.Runtime, timer.Sleep)
	}()
	return nil
}
