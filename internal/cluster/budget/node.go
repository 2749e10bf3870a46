package budget

import (
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// minRepairSharePercent keeps the surveys going while the moves are paused, because they find the objects without a margin.
const minRepairSharePercent = 1

// NodeMeter collects the Load of a node.
type NodeMeter struct {
	catalog.Environment
	Node ring.NodeID
	// CountClientRequests returns the number of requests that the node has served for clients since its start.
	CountClientRequests func() uint64
	// MeasureUsage is cpuload.UsageMeter.MeasureUsage. If it is nil, the node has one idle processor.
	MeasureUsage func(interval time.Duration) cpuload.Usage

	requestCount uint64
}

// MeasureLoad is the argument of New.
func (n *NodeMeter) MeasureLoad(interval time.Duration) Load {
	m, previousCount, usage := n.Maps.Current(), n.requestCount, cpuload.Usage{ProcessorCount: 1, IdleShare: 1}
	if n.MeasureUsage != nil {
		usage = n.MeasureUsage(interval)
	}
	n.requestCount = n.CountClientRequests()
	load := Load{
		ClientRate: float64(n.requestCount-previousCount) / interval.Seconds(), UsedCores: usage.UsedCores, IdleShare: usage.IdleShare,
		SchedulingDelay: n.Load.Delay(), IsShedding: n.Load.IsShedding(),
	}
	devices := m.ListNodeDevices(n.Node)
	for _, device := range devices {
		load.DiskDelay += n.Load.DiskDelay(uint32(device.ID)) / time.Duration(len(devices))
	}
	if percent := m.Settings.GetRepairSharePercent(); percent < 100 {
		load.MaxRepairCores = float64(max(percent, minRepairSharePercent)) / 100 * float64(usage.ProcessorCount)
	}
	return load
}
