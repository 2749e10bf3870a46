package daemon

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// maxSlowRetryCount limits the next delay of repairBackoff to 32 s.
const maxSlowRetryCount = 4

// limitDelayAfterTimeout takes the first Map and the results of an attempt. The recovery of a slow device changes no availability,
// because it never counted as down. So nothing would end a long delay.
func (r *repairRole) limitDelayAfterTimeout(began *catalog.Map, placement ring.Placement, objects []repair.Object, err error) {
	m, code := r.environment.Maps.Current(), rpc.GetCode(err)
	isDown := func(device ring.DeviceID) bool { return r.environment.IsKnownDown(m, device) }
	hasSlowPrimary := func(status *blob.Status) bool {
		return len(status.SilentDevices) > 0 && slices.ContainsFunc(status.ListPrimariesWithoutCopy(), func(device ring.DeviceID) bool {
			return slices.Contains(status.SilentDevices, device) && !isDown(device)
		})
	}
	// The repair of a lost object fails with rpc.CodeUnavailable too, although every device has answered.
	isRepairable := func(o repair.Object) bool {
		health := o.ComputeHealth(m)
		return health != repair.Complete && health != repair.Lost
	}
	isUnavailable := code == rpc.CodeUnavailable && (objects == nil || slices.ContainsFunc(objects, isRepairable))
	hasTimedOut := (code == rpc.CodeNoReply || code == rpc.CodeUnreachable || isUnavailable) &&
		!slices.ContainsFunc(placement.BlobPrimaries(), isDown)
	if hasTimedOut || slices.ContainsFunc(objects, func(o repair.Object) bool { return slices.ContainsFunc(o.Blobs, hasSlowPrimary) }) {
		r.backlog.editEntry(placement.Partition, func(entry *backlogEntry) {
			entry.retryCount, entry.slowDigest = min(entry.retryCount, maxSlowRetryCount), digestIncarnations(began, placement)
		})
	}
}

// forgetSlowDevice makes the next change of the availability end the delay again, if a device of placement has restarted or left.
func (r *repairRole) forgetSlowDevice(m *catalog.Map, placement ring.Placement) {
	r.backlog.editEntry(placement.Partition, func(entry *backlogEntry) {
		if entry.slowDigest != 0 && entry.slowDigest != digestIncarnations(m, placement) {
			entry.slowDigest = 0
		}
	})
}

// digestIncarnations does not depend on the order of the lists of placement. It is never 0.
func digestIncarnations(m *catalog.Map, placement ring.Placement) uint64 {
	var digest uint64
	for _, device := range placement.Devices() {
		digest += extendDigest(0, device, uint64(m.FindDevice(device).Incarnation))
	}
	return digest | 1
}
