package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// declareLost records for each device a start on an empty disk, whose incarnation no process receives. As after any
// such start, a process that still serves the disk is superseded, its receipts are void, and the disk is old if it returns.
func (t *transaction) declareLost(declaration *controlapi.LossDeclaration) error {
	if err := t.current.CheckLossDeclaration(declaration.Devices); err != nil {
		return err
	}
	if declaration.LostIncarnationSum != t.current.SumLostIncarnations() {
		return rpc.Errorf(rpc.CodeConflict, "a device has lost its data or was declared lost since the quorums were checked: try again")
	}
	delta, e := t.editCatalog(), t.newMembershipEditor()
	for _, id := range declaration.Devices {
		device := *e.Devices[id]
		if device.IsDeclaredLost {
			continue
		}
		markDeclaredLost(&device, max(device.Incarnation, t.persistent.IncarnationFloor)+1, e.Nodes[device.Node].DownSince)
		device.UncleanIncarnation, device.UncleanRevision = device.Incarnation, delta.Revision
		delete(t.persistent.UncleanStarts, id)
		e.Devices[id] = &device
	}
	delta.Devices = listReplaced(t.current.Devices, e.Devices)
	return nil
}

func markDeclaredLost(device *catalog.Device, incarnation catalog.Incarnation, downSince int64) {
	device.IsDeclaredLost, device.Incarnation, device.LostIncarnation, device.ReturnedDisk = true, incarnation, incarnation, nil
	if !device.IsOffline {
		device.IsOffline, device.OfflineSince = true, downSince
	}
}

// mergeDeclaredLoss keeps in merged a declaration of any side of a fork, unless a side has recorded a later start with a
// loss. selected is the device in the restored catalog, and merged has the highest incarnations of all branches.
func mergeDeclaredLoss(merged, selected *catalog.Device, branches []*catalog.Map) {
	entries := []*catalog.Device{selected}
	for _, branch := range branches {
		if entry := findSameDevice(branch, selected); entry != nil {
			entries = append(entries, entry)
		}
	}
	var lastStart, lastLostStart catalog.Incarnation
	for _, entry := range entries {
		if !entry.IsDeclaredLost {
			lastStart, lastLostStart = max(lastStart, entry.Incarnation), max(lastLostStart, entry.LostIncarnation)
		}
	}
	merged.IsDeclaredLost = false
	index := slices.IndexFunc(entries, func(entry *catalog.Device) bool { return entry.IsDeclaredLost && entry.Incarnation >= lastLostStart })
	if index >= 0 {
		// Another side may have issued the incarnation of the declaration to a process.
		markDeclaredLost(merged, max(merged.Incarnation, lastStart+1), entries[index].OfflineSince)
	}
}
