package node

import (
	"fmt"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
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

// describeSlowness returns controlapi.Heartbeat.Slowness.
func describeSlowness(environment catalog.Environment) (entries []controlapi.Slowness) {
	if !environment.Maps.Current().ClusterVersion.Permits(rpc.GateVersion6) {
		return nil
	}
	for _, s := range environment.Load.ListSlowness() {
		entries = append(entries, controlapi.Slowness{
			Device: ring.DeviceID(s.Device), Cause: s.Cause.String(), Level: uint8(s.Level), Delay: s.Delay, PeerDelay: s.PeerDelay,
		})
	}
	return entries
}
