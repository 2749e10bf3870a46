package register

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// selectInlineDropPolicy applies to a proposal whose inline blobs are not all readable.
func (c *coordinator) selectInlineDropPolicy(key catalog.Key, record *Record) dropPolicy {
	isLost := func(id blob.ID) bool {
		return c.checkNoIntactCopy(blob.Name{Owner: key.Owner(), ID: id}, isDownAndOut) == nil
	}
	if slices.ContainsFunc(record.Attached, isLost) {
		return dropLostBlob
	}
	return dropAwaitsIntact
}

// omitLostBlobs returns the proposal of record without those inline blobs of which no device has an intact copy. No quorum can
// prove that record was not chosen, so it may be an acknowledged write, whose object is lost.
func (c *coordinator) omitLostBlobs(key catalog.Key, record Record) (proposal, error) {
	// The record still refers to an omitted blob, so a copy on a device that is down counts again once that returns.
	attached, result := record.Attached, proposal{Key: key, Record: &record}
	record.Attached = nil
	for _, id := range attached {
		inline, err := c.fetchInlineBlobs(key, []blob.ID{id})
		if err == nil {
			record.Attached, result.Blobs = append(record.Attached, id), append(result.Blobs, inline...)
		} else if err := c.checkNoIntactCopy(blob.Name{Owner: key.Owner(), ID: id}, c.server.environment.IsKnownDown); err != nil {
			return proposal{}, toRefusal(err)
		}
	}
	return result, nil
}

// isPermanentlyDown reports whether an administrator has ruled out the return of a device.
func isPermanentlyDown(m *catalog.Map, id ring.DeviceID) bool {
	device := m.FindDevice(id)
	return device == nil || device.IsRemoved && m.IsDeviceDown(id)
}

// checkBlobIsLost fails while a device that may return can hold an intact copy.
func (c *coordinator) checkBlobIsLost(name blob.Name) error {
	return c.checkNoIntactCopy(name, isPermanentlyDown)
}

// checkNoIntactCopy requires every device of the placement for which isExempt is false to show that it has no intact copy.
func (c *coordinator) checkNoIntactCopy(name blob.Name, isExempt func(*catalog.Map, ring.DeviceID) bool) error {
	environment, query := c.server.environment, blob.Query{Blobs: []blob.Name{name}, Verify: true}
	m := environment.Maps.Current()
	devices := slices.DeleteFunc(slices.Clone(c.placement.Devices()), func(id ring.DeviceID) bool { return isExempt(m, id) })
	return sched.TryEach(environment.Runtime, len(devices), len(devices), func(index int) error {
		page, err := c.server.blobs.ListCopies(c.placement, devices[index], query, nil, environment.Runtime.Now().Add(pollTimeout))
		if err == nil && slices.ContainsFunc(page.Copies, func(info blob.CopyInfo) bool { return !info.IsCorrupt }) {
			return rpc.Errorf(rpc.CodeUnreachable, "device=%d has blob=%x, but has not sent it", devices[index], name.ID)
		}
		return err
	})
}
