package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
)

// markReturnedDisks sets IsIntact in the status of each returned disk whose replacements have not voted in the partition, and returns
// those devices. That holds only if the intact voters are then a quorum: a replacement votes only after a quorum has stored its
// incarnation, so the first one that did is known to one of statuses.
//
// A recovery that relies on these devices must not announce their new incarnations, or it could not be repeated.
func markReturnedDisks(m *catalog.Map, placement ring.Placement, statuses quorum.Votes[*statusReply]) (returned ring.List) {
	for _, status := range statuses {
		device := m.FindDevice(status.Device)
		disk := device.ReturnedDisk
		switch {
		case status.Reply.IsIntact || disk == nil:
		case disk.StartIncarnation != device.LostIncarnation || status.Reply.Incarnation != device.Incarnation:
		case status.Reply.ActiveIncarnation < disk.LostIncarnation:
			// The disk was itself a replacement that had not been refilled.
		case placement.Epoch > disk.Epoch:
			// A device that joins a list votes without an announcement.
		case !slices.ContainsFunc(statuses, func(other quorum.Vote[*statusReply]) bool {
			return findIncarnation(other.Reply.Incarnations, device.ID) > disk.LastIncarnation
		}):
			status.Reply.IsIntact, returned = true, append(returned, device.ID)
		}
	}
	return returned
}
