package admin

import (
	"fmt"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/controlapi"
)

// assessSlowNodes leaves the health unchanged: other nodes take the work, and a large cluster always has a slow one.
func (r *Report) assessSlowNodes() {
	for _, kind := range []struct {
		cause               loadsignal.Cause
		code, label, action string
	}{
		{
			loadsignal.CauseCPU, "slow_cpu", "nodes that wait for a processor",
			"check the CPU quota, the stolen time and the other processes of each host, and whether it gets more S3 traffic than others",
		},
		{loadsignal.CauseDisk, "slow_disk", "devices with a slow disk", "check each disk and the kernel log, and replace one that stays slow"},
		{loadsignal.CauseNetwork, "slow_network", "nodes with a slow network", "check the link of each host for lost packets and saturation"},
	} {
		var names []string
		for _, node := range r.Nodes {
			for _, slowness := range node.Slowness {
				if slowness.Cause == kind.cause.String() {
					names = append(names, describeSlowness(node, slowness))
				}
			}
		}
		r.addNames(HealthOK, kind.code, kind.label, names, kind.action)
	}
}

func describeSlowness(node controlapi.NodeStatus, slowness controlapi.Slowness) string {
	name := node.Name
	for _, device := range node.Devices {
		if device.ID == slowness.Device {
			name += "/" + device.Name
		}
	}
	const precision = 100 * time.Microsecond
	return fmt.Sprintf("%s (%v, its peers %v)", name, slowness.Delay.Round(precision), slowness.PeerDelay.Round(precision))
}
