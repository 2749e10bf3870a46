package blob

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// maxLateInventoryCount is the number of answers after which a device counts as prompt again, at most.
const maxLateInventoryCount = 8

// lateInventoryBackoff gives the pause after the second and each further late inventory of a device.
var lateInventoryBackoff = sched.Backoff{Initial: time.Second, Max: 16 * time.Second}

// inventoryBackoffs paces the inventories of repair and removals at devices that answer late. Every daemon and node surveys many
// partitions of a device, so the delays of single partitions do not bound its load. The zero value is ready for use.
type inventoryBackoffs struct {
	mutex   sync.Mutex
	devices map[ring.DeviceID]inventoryBackoff
}

type inventoryBackoff struct {
	incarnation catalog.Incarnation
	// lateCount rises with each late inventory that began after failedAt, and falls with each answer.
	lateCount         int
	failedAt, retryAt time.Time
}

func (b *inventoryBackoffs) isPaused(device *catalog.Device, now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := b.devices[device.ID]
	return state.incarnation == device.Incarnation && now.Before(state.retryAt)
}

// recordResult takes the result of an inventory that began at startedAt.
func (b *inventoryBackoffs) recordResult(runtime sched.Runtime, device *catalog.Device, startedAt time.Time, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := b.devices[device.ID]
	if state.incarnation != device.Incarnation {
		state = inventoryBackoff{incarnation: device.Incarnation}
	}
	isLate := (rpc.RetryNoReply | rpc.RetryUnreachable).Covers(err) && !rpc.IsConnectionRefused(err)
	switch {
	case err == nil:
		state.lateCount--
	case isLate && !startedAt.Before(state.failedAt):
		state.failedAt = runtime.Now()
		if state.lateCount > 0 {
			state.retryAt = state.failedAt.Add(lateInventoryBackoff.DrawDelay(runtime, state.lateCount-1))
		}
		state.lateCount = min(state.lateCount+1, maxLateInventoryCount)
	}
	if state.lateCount <= 0 {
		delete(b.devices, device.ID)
		return
	}
	if b.devices == nil {
		b.devices = map[ring.DeviceID]inventoryBackoff{}
	}
	b.devices[device.ID] = state
}
