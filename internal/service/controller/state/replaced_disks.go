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

// describeReplacedDisks returns the Device.Replaced of id.
func (t *transaction) describeReplacedDisks(id ring.DeviceID) *catalog.ReplacedDisks {
	if len(t.persistent.ReplacedDisks[id]) == 0 || !t.current.ClusterVersion.Permits(rpc.GateReplacedDiskList) {
		return nil
	}
	described := new(catalog.ReplacedDisks)
	for _, disk := range t.persistent.ReplacedDisks[id] {
		described.Disks = append(described.Disks, catalog.ReplacedDisk{
			Incarnation: disk.Position.Incarnation, Sequence: disk.Position.Sequence, LostIncarnation: disk.LostIncarnation, Epoch: disk.Epoch,
		})
	}
	return described
}

// loadReplacedDisks takes the replaced disks from the catalog, after discardOutdatedGrants. Each start takes a revision, which a
// quorum stores before the disk votes, so a catalog that the nodes confirm has the current ones.
func (s *State) loadReplacedDisks() {
	for device := range s.current.AllDevices() {
		if device.Replaced == nil {
			continue
		}
		if s.persistent.ReplacedDisks == nil {
			s.persistent.ReplacedDisks = map[ring.DeviceID][]replacedDisk{}
		}
		for _, disk := range device.Replaced.Disks {
			position := controlapi.Position{Incarnation: disk.Incarnation, Sequence: disk.Sequence}
			s.persistent.ReplacedDisks[device.ID] = append(s.persistent.ReplacedDisks[device.ID], replacedDisk{position, disk.LostIncarnation, disk.Epoch})
		}
	}
}
