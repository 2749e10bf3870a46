package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// maxReplacedDiskCount bounds the replaced disks of one device whose return is recognized.
const maxReplacedDiskCount = 4

// replacedDisk is a disk in whose place an empty or old one has started.
type replacedDisk struct {
	Position        controlapi.Position
	LostIncarnation catalog.Incarnation
	Epoch           ring.Epoch
}

// recordReplacement handles the start, with a loss, of a disk at found. Of started, only the incarnations other than
// LostIncarnation are new. It returns nil unless that disk has all that it had reported before it was replaced.
func (t *transaction) recordReplacement(started *catalog.Device, found controlapi.Position, isDamaged bool) *catalog.ReturnedDisk {
	disks, recorded := t.persistent.ReplacedDisks[started.ID], t.persistent.Positions[started.ID]
	if isDamaged || t.current.ClusterVersion < rpc.ClusterVersion3 {
		delete(t.persistent.ReplacedDisks, started.ID)
		return nil
	}
	switch mayHaveVoted := started.LostIncarnation <= recorded.Incarnation; {
	case mayHaveVoted:
		if started.ReturnedDisk != nil {
			// The voters keep no evidence that a returned disk was activated, so no earlier disk may count after it.
			disks = nil
		}
		disks = append(disks, replacedDisk{Position: recorded, LostIncarnation: started.LostIncarnation, Epoch: t.current.Epoch})
		if t.persistent.ReplacedDisks == nil {
			t.persistent.ReplacedDisks = map[ring.DeviceID][]replacedDisk{}
		}
		t.persistent.ReplacedDisks[started.ID] = disks[max(0, len(disks)-maxReplacedDiskCount):]
	case started.ReturnedDisk != nil && found.Incarnation == started.ReturnedDisk.StartIncarnation:
		// The returned disk has stored its incarnation, and stopped before the confirmation.
		returned := *started.ReturnedDisk
		returned.StartIncarnation = started.Incarnation
		return &returned
	}
	for _, disk := range disks {
		if found.Incarnation == disk.Position.Incarnation && found.Incarnation > 0 && found.Sequence >= disk.Position.Sequence {
			return &catalog.ReturnedDisk{
				StartIncarnation: started.Incarnation, LastIncarnation: found.Incarnation, LostIncarnation: disk.LostIncarnation, Epoch: disk.Epoch,
			}
		}
	}
	return nil
}
