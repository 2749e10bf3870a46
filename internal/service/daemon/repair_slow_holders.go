package daemon

import (
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// maxSlowRetryCount limits the next delay of repairBackoff to 32 s.
const maxSlowRetryCount = 4

// limitDelayAfterTimeout takes the results of an attempt. The recovery of a slow device changes no availability, because it
// never counted as down. So nothing would end a long delay.
func (r *repairRole) limitDelayAfterTimeout(placement ring.Placement, objects []repair.Object, err error) {
	m, code := r.environment.Maps.Current(), rpc.GetCode(err)
	isDown := func(device ring.DeviceID) bool { return r.environment.IsKnownDown(m, device) }
	hasSlowPrimary := func(status *blob.Status) bool {
		return len(status.SilentDevices) > 0 && slices.ContainsFunc(status.ListPrimariesWithoutCopy(), func(device ring.DeviceID) bool {
			return slices.Contains(status.SilentDevices, device) && !isDown(device)
		})
	}
	hasTimedOut := (code == rpc.CodeNoReply || code == rpc.CodeUnreachable || code == rpc.CodeUnavailable) &&
		!slices.ContainsFunc(placement.BlobPrimaries(), isDown)
	if hasTimedOut || slices.ContainsFunc(objects, func(o repair.Object) bool { return slices.ContainsFunc(o.Blobs, hasSlowPrimary) }) {
		r.backlog.editEntry(placement.Partition, func(entry *backlogEntry) { entry.retryCount = min(entry.retryCount, maxSlowRetryCount) })
	}
}
