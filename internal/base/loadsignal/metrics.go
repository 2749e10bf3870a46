package loadsignal

import (
	"slices"
	"strconv"

	"ringstore/internal/base/telemetry"
)

// CollectMetrics adds the delays and the levels of a node to samples.
func (m *Monitor) CollectMetrics(samples telemetry.Samples) {
	if m.node == 0 {
		return
	}
	entries, node := m.ListSlowness(), m.MakeStatement(0)
	addResource := func(samples telemetry.Samples, device uint32, cause Cause, seconds float64) {
		samples = samples.WithLabel("cause", cause.String())
		samples.AddGauge("load_delay_seconds", "Recent mean wait for a processor, time of a disk access, or transit time of a call.", seconds)
		samples.AddFlag("load_slow", "Whether this delay has stayed far above that of the peers.",
			slices.ContainsFunc(entries, func(s Slowness) bool { return s.Device == device && s.Cause == cause }))
	}
	const levelHelp = "Work that is shed: 1 the gateway, 2 also coordination, 3 to 6 also the votes and copies of further quarters of the partitions."
	nodeSamples := samples.WithLabel("device_id", "")
	addResource(nodeSamples, 0, CauseCPU, node.CPUDelay.Seconds())
	addResource(nodeSamples, 0, CauseNetwork, node.NetworkDelay.Seconds())
	nodeSamples.AddGauge("load_level", levelHelp, float64(node.NodeLevel))
	for id := range m.disks.visitElements {
		device, deviceSamples := m.MakeStatement(id), samples.WithLabel("device_id", strconv.FormatUint(uint64(id), 10))
		addResource(deviceSamples, id, CauseDisk, m.DiskDelay(id).Seconds())
		deviceSamples.AddGauge("load_level", levelHelp, float64(device.DeviceLevel))
	}
}
