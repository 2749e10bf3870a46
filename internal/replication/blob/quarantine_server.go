package blob

import (
	"log/slog"
	"slices"

	"ringstore/internal/transport/rpc"
)

// maxCorruptOwnerCount is the limit of corruptionReply.Owners.
const maxCorruptOwnerCount = 4096

// handleListCorruption gives each device an equal share of the reply.
func (s *Server) handleListCorruption(rpc.Peer, *rpc.Empty) (*corruptionReply, error) {
	var affected []*Device
	for _, device := range s.devices.ListValues() {
		device.QuarantineSuspects()
		if device.MayHaveQuarantinedCopies() {
			affected = append(affected, device)
		}
	}
	var owners []CorruptOwner
	for _, device := range affected {
		owners = append(owners, device.listCorruptOwners(maxCorruptOwnerCount/len(affected))...)
	}
	return &corruptionReply{slices.Compact(owners)}, nil
}

// listCorruptOwners returns the owners of up to limit quarantined copies that are not in the trash. Successive calls cycle through
// the quarantine, so copies that cannot be repaired hide no others. They overlap by half, because two roles call in turn.
func (d *Device) listCorruptOwners(limit int) (owners []CorruptOwner) {
	if _, err := d.queueRefusedChanges(); err != nil {
		slog.Warn("cannot store the addresses of corrupt copies yet", "device", d.ID, "error", err)
	}
	q := &d.quarantine
	q.mutex.Lock()
	cursor := q.repairCursor
	q.mutex.Unlock()
	addresses, err := d.ListQuarantinedCopies(cursor, limit)
	if err != nil {
		slog.Warn("cannot list the corrupt copies", "device", d.ID, "error", err)
		return nil
	}
	q.mutex.Lock()
	q.repairCursor = nil
	if len(addresses) == limit {
		q.repairCursor = addresses[limit/2].StorageKey()
	}
	q.mutex.Unlock()
	for _, address := range addresses {
		header, err := d.ReadHeader(address)
		if rpc.GetCode(err) == rpc.CodeNotFound {
			d.forgetCorruption(address.StorageKey())
		} else if header.TrashedAt == 0 {
			owners = append(owners, CorruptOwner{Partition: address.Partition, Owner: address.Owner, Sequence: q.getSequence(address.Owner)})
		}
	}
	return owners
}
