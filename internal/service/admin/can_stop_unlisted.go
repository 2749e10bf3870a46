package admin

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/replication/blob"
)

const copyProbeTimeout = 10 * time.Second

// copyProber returns false only if device is known to hold no copy of the partition of placement.
type copyProber func(placement ring.Placement, device ring.DeviceID) bool

func makeCopyProber(stack *client.Stack) copyProber {
	return func(placement ring.Placement, device ring.DeviceID) bool {
		for page := (&blob.InventoryPage{}); ; {
			var err error
			page, err = stack.Blobs.ListCopies(placement, device, blob.Query{}, page.NextCursor,
				stack.Environment.Runtime.Now().Add(copyProbeTimeout))
			if err != nil || slices.ContainsFunc(page.Copies, func(info blob.CopyInfo) bool { return info.IsLive() }) {
				return true
			}
			if len(page.NextCursor) == 0 {
				return false
			}
		}
	}
}

// listUnlistedHolders names the stopping devices that may hold copies of one of placements, which lack evidence of full redundancy
// and list no stopping device. After the abort of a move, its targets hold the only copies of the blobs that were written meanwhile.
func (j *stopJudge) listUnlistedHolders(runtime sched.Runtime, placements []ring.Placement, mayHoldCopies copyProber) []string {
	devices := slices.DeleteFunc(slices.Collect(j.m.AllDevices()), func(device *catalog.Device) bool {
		// A draining device is an obstacle of its own.
		return device.IsDraining() || !j.m.MayHoldNeededCopies(device) || !j.isDeviceStopping(device.ID)
	})
	names := make([]string, len(devices))
	sched.ForEach(runtime, len(devices), nodeQueryConcurrency, func(index int) {
		device := devices[index]
		held := slices.IndexFunc(placements, func(placement ring.Placement) bool { return mayHoldCopies(placement, device.ID) })
		if held >= 0 {
			names[index] = fmt.Sprintf("%s/%s (%v)", j.m.FindNode(device.Node).Name, device.Name, placements[held].Partition)
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
