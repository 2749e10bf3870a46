package simulation

import (
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const (
	busyKeyCount = 8
	// A busy key gets burstLength writes around each of the first maxBurstCount listings of changes.
	burstLength   = 6
	maxBurstCount = 24
	// listingDelay lets the writes of a burst begin before the listing.
	listingDelay = 4 * time.Millisecond
)

// replaceHandoffOfBusyKeys writes versions while a primary is stopped. It replaces the disk of their handoff as the primary
// returns, and keeps changing their records whenever a checkpoint is prepared.
func (o *operator) replaceHandoffOfBusyKeys() bool {
	o.healFaults()
	bucket := o.createBucket(fmt.Sprint("busy-", o.getMap().Revision), map[string][]byte{
		object.VersioningDocument: testutil.MustSucceed(new(object.Configuration).EncodeVersioning(object.VersioningEnabled)),
		object.LockDocument:       object.EncodeInitialLock(),
	})
	makeKey := func(index int) catalog.Key { return catalog.MakeObjectKey(bucket, fmt.Sprint("key-", index)) }
	list, copyCount := testutil.MustSucceed(o.getMap().Locate(makeKey(0))).Current, o.options.policy.CopyCount()
	// Without a handoff, the versions lack a copy anyway.
	primary, handoff := o.devices[list[copyCount-1]-1].owner, o.devices[list[min(copyCount, len(list)-1)]-1]
	o.stopNode(primary)
	o.observer.recordChange()
	var written []*operation
	o.client.runTask(func() {
		waitUntil(o.client, time.Minute, func() bool { return o.client.current.FindBucket(bucket) != nil })
		for index := range busyKeyCount {
			if put := o.client.putObject(makeKey(index), 100, object.PutInput{}); put.code == "" {
				written = append(written, put)
			}
		}
	})
	o.writeDuringListings(written)
	defer func() { o.network.Intercept = nil }()
	o.destroyDisk(handoff, nil)
	o.network.ResetConnections(rpc.NodePeer(handoff.owner.id))
	handoff.owner.startNode()
	primary.startNode()
	o.healFaults()
	return true
}

// writeDuringListings edits the versions of puts whenever a daemon lists changes. Writers without a pause would cause the
// same race, with a history that is too long to check.
func (o *operator) writeDuringListings(puts []*operation) {
	burstCount, writerCount := 0, 0
	o.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.list_changes" || writerCount > 0 || burstCount == maxBurstCount {
			return 0, false
		}
		burstCount, writerCount = burstCount+1, len(puts)
		for _, put := range puts {
			o.client.Go(func() {
				for index := range burstLength {
					if edit := o.client.putLegalHold(put.key, put.added.id, index%2 == 0); edit.code == "" {
						o.Counts["checkpoint.busy_keys"]++
					}
				}
				writerCount--
			})
		}
		return listingDelay, false
	}
}
