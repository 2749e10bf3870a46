package simulation

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// deviceSet is a bit set of the device IDs below maxDeviceCount.
type deviceSet uint32

const maxDeviceCount = 32

func makeDeviceSet(devices ...ring.DeviceID) (set deviceSet) {
	for _, device := range devices {
		set |= 1 << device
	}
	return set
}

func (s deviceSet) contains(device ring.DeviceID) bool { return s>>device&1 != 0 }

func (s deviceSet) countDevices() int { return bits.OnesCount32(uint32(s)) }

func (s deviceSet) listDevices() (devices []ring.DeviceID) {
	for ; s != 0; s &= s - 1 {
		devices = append(devices, ring.DeviceID(bits.TrailingZeros32(uint32(s))))
	}
	return devices
}

func (s deviceSet) String() string { return fmt.Sprint(s.listDevices()) }

// diskOracle sees every batch at the instant at which it becomes durable. It decodes the disk formats
// itself, and takes no fact from a process: a record is chosen once a quorum of disks has held it.
//
// A copy that an injected fault destroys is credited: it counts as present until repair has finished. So
// a check fails only if the store itself has written too few copies or removed one too many.
type diskOracle struct {
	*cluster
	placements map[controlapi.PartitionEpoch]ring.Placement
	keys       map[catalog.Key]*storedKey
	blobs      map[blob.ID]*storedBlob
	// keyList and blobList give the maps a deterministic order.
	keyList  []*storedKey
	blobList []*storedBlob
	// isSuspended holds after a loss beyond the fault model, when a chosen record may be gone.
	isSuspended bool
}

// storedKey is the state of one register on all disks.
type storedKey struct {
	key    catalog.Key
	chosen *register.Record
	// proposals holds the stored records above chosen.
	proposals []*proposal
	// held is the version on each device, and credited the highest that a fault has destroyed there.
	held, credited [maxDeviceCount]version.Version
	// blobs and parts are those of an object key.
	blobs []*storedBlob
	parts []*storedKey
	// anchored holds the blobs of the anchor keys of an object key.
	anchored []*storedBlob
}

type proposal struct {
	record    *register.Record
	placement controlapi.PartitionEpoch
	// acceptors holds the devices that have ever held record.
	acceptors deviceSet
}

func newDiskOracle(c *cluster) *diskOracle {
	return &diskOracle{
		cluster: c, placements: map[controlapi.PartitionEpoch]ring.Placement{}, keys: map[catalog.Key]*storedKey{},
		blobs: map[blob.ID]*storedBlob{},
	}
}

func (o *diskOracle) getKey(key catalog.Key) *storedKey {
	k := o.keys[key]
	if k == nil {
		k = &storedKey{key: key}
		o.keys[key], o.keyList = k, append(o.keyList, k)
		if key.Kind() == catalog.KindPart {
			owner := o.getKey(key.Owner())
			owner.parts = append(owner.parts, k)
		}
	}
	return k
}

func (o *diskOracle) isBucketFinished(key catalog.Key) bool {
	return o.getMap().IsBucketDropped(key.Bucket()) || o.getMap().FindKeyBucket(key).IsFinished()
}

// observeDisk counts a copy on a clone of a device as one that a fault has already destroyed.
func (o *diskOracle) observeDisk(d *disk, batch *storage.Batch) {
	if o.isSuspended {
		return
	}
	if o.devices[d.device-1] == d {
		o.observeBatch(d.device, batch)
		return
	}
	for _, operation := range batch.Operations {
		if operation.Kind == storage.OperationPutBlob {
			o.storeFragment(d.device, operation).credited |= makeDeviceSet(d.device)
		} else if operation.Kind == storage.OperationSet && operation.Key[0] == storage.PrefixRecord {
			k := o.getKey(catalog.Key(operation.Key[5:]))
			held := k.held[d.device]
			o.observeRecord(d.device, operation.Key, operation.Value)
			k.held[d.device], k.credited[d.device] = held, version.Max(k.credited[d.device], k.held[d.device])
		}
	}
}

// observeBatch runs its checks after the whole batch, which is atomic.
func (o *diskOracle) observeBatch(device ring.DeviceID, batch *storage.Batch) {
	var changed []*storedKey
	for _, operation := range batch.Operations {
		var k *storedKey
		switch {
		case operation.Kind != storage.OperationSet && operation.Kind != storage.OperationDelete:
			k = o.observeCopy(device, operation)
		case operation.Key[0] == storage.PrefixRecord:
			k = o.observeRecord(device, operation.Key, operation.Value)
		}
		if k != nil {
			changed = append(changed, k)
		}
	}
	for _, k := range changed {
		o.checkDurability(k)
	}
}

// observeRecord takes an empty value for a removal. It returns the key if that needs a check.
func (o *diskOracle) observeRecord(device ring.DeviceID, storageKey, value []byte) *storedKey {
	partition, k := ring.PartitionID(binary.BigEndian.Uint32(storageKey[1:])), o.getKey(catalog.Key(storageKey[5:]))
	if len(value) == 0 {
		o.Tracef("device=%d removes key=%v version=%v", device, k.key, k.held[device])
		k.held[device] = version.Version{}
		o.Counts["removal.record"]++
		return k
	}
	record := &register.Record{}
	encodedHistory := testutil.MustSucceed(record.UnmarshalMsg(value[1:]))
	isLowered := record.Version.Less(k.held[device])
	o.Tracef("device=%d stores key=%v version=%v", device, k.key, &record.Version)
	k.held[device] = record.Version
	if k.chosen.GetVersion().Less(record.Version) {
		index := slices.IndexFunc(k.proposals, func(p *proposal) bool { return p.record.Version == record.Version })
		if index < 0 {
			if record.Stage == register.StageExecution && record.ContentVersion == nil && !k.chosen.IsIntent() && !o.isBucketFinished(k.key) {
				o.reportViolation("key=%v version=%v executes an internal update without a chosen intent", k.key, record.Version)
			}
			record.State.Value, record.History = slices.Clone(record.State.Value), &register.History{}
			testutil.MustSucceed(record.History.UnmarshalMsg(encodedHistory))
			index = len(k.proposals)
			k.proposals = append(k.proposals, &proposal{
				record: record, placement: controlapi.PartitionEpoch{Partition: partition, Epoch: record.Version.Ballot.Epoch},
			})
		}
		k.proposals[index].acceptors |= makeDeviceSet(device)
		if o.evaluateProposals(k) {
			return k
		}
	}
	if isLowered {
		return k
	}
	return nil
}

// evaluateProposals reports whether a record became chosen.
func (o *diskOracle) evaluateProposals(k *storedKey) bool {
	previous := k.chosen
	for _, p := range k.proposals {
		if k.chosen.GetVersion().Less(p.record.Version) && o.placements[p.placement].HasQuorum(p.acceptors.contains) {
			o.chooseRecord(k, p.record)
		}
	}
	k.proposals = slices.DeleteFunc(k.proposals, func(p *proposal) bool { return !k.chosen.GetVersion().Less(p.record.Version) })
	return k.chosen != previous
}

// observePlacement lets a quorum of the list that a move leaves in place choose a proposal of that move.
func (o *diskOracle) observePlacement(before, after ring.Placement) {
	o.placements[controlapi.PartitionEpoch{Partition: after.Partition, Epoch: after.Epoch}] = after
	if before.IsJoint() {
		o.placements[controlapi.PartitionEpoch{
			Partition: before.Partition, Epoch: before.Epoch,
		}] = ring.Placement{Partition: after.Partition, Current: after.Current}
		for _, k := range o.keyList {
			if o.evaluateProposals(k) {
				o.checkDurability(k)
			}
		}
	}
}

func (o *diskOracle) chooseRecord(k *storedKey, record *register.Record) {
	o.Tracef("chosen key=%v version=%v is_live=%v", k.key, &record.Version, record.IsLive())
	if k.chosen != nil && k.key.Kind() == catalog.KindObject && !o.isBucketFinished(k.key) {
		for class, previous := range k.chosen.History.BlobFences {
			if next := record.History.BlobFences[class]; next.Less(previous) {
				o.reportViolation("the blob fence of key=%v class=%d regresses from %v to %v", k.key, class, previous, next)
			}
		}
	}
	k.chosen = record
	if k.key.Kind() == catalog.KindIndex {
		return
	}
	if k.key.Kind() != catalog.KindAnchor {
		// An import has a model of its own.
		if !isImported(o.getMap(), k.key.Bucket()) {
			o.history.observeChosenRecord(record)
		}
		o.updateReferences(o.getKey(k.key.Owner()))
	}
	o.checkAnchors(o.getKey(k.key.ObjectKey()))
}

// checkDurability requires f+1 copies of a live chosen record, and the write rule for all that it references.
func (o *diskOracle) checkDurability(k *storedKey) {
	if !k.chosen.IsLive() || o.isBucketFinished(k.key) {
		return
	}
	var holders deviceSet
	for _, d := range o.devices {
		if !k.held[d.device].Less(k.chosen.Version) || !k.credited[d.device].Less(k.chosen.Version) {
			holders |= makeDeviceSet(d.device)
		}
	}
	policy := ring.Hot
	if k.key.Kind() != catalog.KindIndex {
		policy = testutil.MustSucceed(o.getMap().Locate(k.key)).Partition.Policy()
		for _, b := range o.getKey(k.key.Owner()).blobs {
			o.checkCopyCount(b)
		}
	}
	if holders.countDevices() < policy.QuorumSize() {
		o.reportViolation("too few record copies: key=%v version=%v devices=%v", k.key, k.chosen.Version, holders)
	}
}

// removeDevice forgets the contents of a disk.
func (o *diskOracle) removeDevice(device ring.DeviceID, isCredited bool) {
	for _, f := range o.listFragments() {
		f.recordCopyEnd(o.devices[device-1])
		f.removeCopy(device, isCredited)
	}
	for _, k := range o.keyList {
		if isCredited && k.credited[device].Less(k.held[device]) {
			k.credited[device] = k.held[device]
		}
		k.held[device] = version.Version{}
		o.checkDurability(k)
	}
}

// loadImage adds the contents of an old disk.
func (o *diskOracle) loadImage(device ring.DeviceID, store storage.Store) {
	iterator := testutil.MustSucceed(store.NewIterator([]byte{storage.PrefixRecord}, []byte{storage.PrefixRecord + 1}))
	for isValid := iterator.SeekGE([]byte{storage.PrefixRecord}); isValid; isValid = iterator.Next() {
		o.observeRecord(device, iterator.Key(), iterator.Value())
	}
	testutil.MustSucceed(0, iterator.Close())
	for _, f := range o.listFragments() {
		f.loadCopy(device, store)
	}
}

func (o *diskOracle) listFragments() (fragments []*storedFragment) {
	for _, b := range o.blobList {
		for _, e := range b.extents {
			for index := range e.fragments {
				fragments = append(fragments, &e.fragments[index])
			}
		}
	}
	return fragments
}
