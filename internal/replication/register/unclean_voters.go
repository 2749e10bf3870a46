package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// mayBeDiskImage reports whether device has not recovered since an unclean start, or since a start that m lacks. Such a
// voter may lack records that it has accepted.
func mayBeDiskImage(m *catalog.Map, device ring.DeviceID, status *statusReply) bool {
	entry := m.FindDevice(device)
	return status.IsRecovering && (entry.UncleanIncarnation > status.ActiveIncarnation || status.Incarnation > entry.Incarnation)
}
