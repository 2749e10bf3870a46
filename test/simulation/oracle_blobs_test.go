package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// Offsets and sizes in the stored form of a copy.
const (
	copyIDSize      = len(blob.ID{}) + 5
	hasUploadOffset = 3
	checksumSize    = 8
	// The varints of a header start at varintsOffset, and trashed_at is the one at trashedAtIndex.
	varintsOffset, trashedAtIndex = 4, 6
)

type storedBlob struct {
	id      blob.ID
	owner   *storedKey
	isPart  bool
	extents []*storedExtent
	// isReferenced means that the latest chosen records lead to the blob.
	isReferenced, wasReferenced bool
	// children holds the blobs that a page or manifest names. It is set with wasReferenced.
	children []*storedBlob
}

type storedExtent struct {
	// fragments has one element for a hot blob.
	fragments []storedFragment
	// wasComplete means that every primary has held its copy at one time.
	wasComplete bool
}

type storedFragment struct {
	storageKey, data []byte
	// A device is in at most one of live, trashed and corrupt.
	live, trashed, corrupt, credited deviceSet
	// servedUntil holds the last time at which each device served a copy that it has since lost or deleted.
	servedUntil map[ring.DeviceID]time.Time
}

func (f *storedFragment) removeCopy(device ring.DeviceID, isCredited bool) {
	removed := makeDeviceSet(device)
	if isCredited {
		f.credited |= f.live & removed
	}
	f.live, f.trashed, f.corrupt = f.live&^removed, f.trashed&^removed, f.corrupt&^removed
}

func parseTrashedAt(header []byte) (trashedAt uint64) {
	varints := bytes.NewReader(header[varintsOffset:])
	for range trashedAtIndex + 1 {
		trashedAt = testutil.MustSucceed(binary.ReadUvarint(varints))
	}
	return trashedAt
}

func (f *storedFragment) addCopy(device ring.DeviceID, header []byte) {
	f.removeCopy(device, false)
	if parseTrashedAt(header) != 0 {
		f.trashed |= makeDeviceSet(device)
	} else {
		f.live |= makeDeviceSet(device)
	}
}

func (b *storedBlob) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "blob=%x key=%v is_part=%v is_referenced=%v", b.id[:4], b.owner.key, b.isPart, b.isReferenced)
	for _, e := range b.extents {
		for index, f := range e.fragments {
			fmt.Fprintf(&text, " %d:%v", index, f.live)
			if f.trashed|f.corrupt|f.credited != 0 {
				fmt.Fprintf(&text, "(trashed=%v corrupt=%v credited=%v)", f.trashed, f.corrupt, f.credited)
			}
		}
	}
	return text.String()
}

func (o *diskOracle) getFragment(storageKey []byte) (*storedBlob, *storedFragment) {
	suffix := storageKey[len(storageKey)-copyIDSize:]
	id, extent := blob.ID(suffix), int(binary.BigEndian.Uint32(suffix[len(blob.ID{}):]))
	b := o.blobs[id]
	if b == nil {
		b = &storedBlob{id: id, owner: o.getKey(catalog.Key(storageKey[4 : len(storageKey)-copyIDSize]))}
		o.blobs[id], o.blobList, b.owner.blobs = b, append(o.blobList, b), append(b.owner.blobs, b)
		if b.owner.key.Kind() == catalog.KindAnchor {
			referrer := o.getKey(b.owner.key.ObjectKey())
			referrer.anchored = append(referrer.anchored, b)
		}
	}
	for policy := ring.PartitionID(binary.BigEndian.Uint32(storageKey)).Policy(); len(b.extents) <= extent; {
		b.extents = append(b.extents, &storedExtent{fragments: make([]storedFragment, 1+blob.GetPositionFragment(policy, policy.CopyCount()-1))})
	}
	return b, &b.extents[extent].fragments[suffix[copyIDSize-1]]
}

// storeFragment requires that the copy of an OperationPutBlob equals all earlier ones.
func (o *diskOracle) storeFragment(device ring.DeviceID, operation storage.Operation) *storedFragment {
	b, f := o.getFragment(operation.Key)
	if len(b.extents[0].fragments) > 1 && f == &b.extents[0].fragments[0] {
		operation.Blob.Data = o.cutPlainCopy(b, operation)
	}
	if f.data == nil {
		f.storageKey, f.data, b.isPart = bytes.Clone(operation.Key), bytes.Clone(operation.Blob.Data), operation.Value[hasUploadOffset] != 0
	} else if !bytes.Equal(f.data, operation.Blob.Data) {
		o.reportViolation("wrong copy: device=%d stores size=%d, which differs from the first copy with size=%d: %v",
			device, len(operation.Blob.Data), len(f.data), b)
	}
	return f
}

// cutPlainCopy returns the fragment 0 of an OperationPutBlob. A plain copy after it must equal the data fragments.
func (o *diskOracle) cutPlainCopy(b *storedBlob, operation storage.Operation) []byte {
	extentSize, _ := binary.Uvarint(operation.Value[hasUploadOffset+1:])
	data, payloadSize := operation.Blob.Data, (int(extentSize)+ring.DataFragmentCount-1)/ring.DataFragmentCount
	if len(data) != checksumSize+(1+ring.DataFragmentCount)*payloadSize {
		return data
	}
	for index, f := range b.extents[0].fragments[:ring.DataFragmentCount] {
		if f.data != nil && !bytes.HasPrefix(data[checksumSize+(1+index)*payloadSize:], f.data[:payloadSize]) {
			o.reportViolation("wrong copy: the plain copy differs from fragment=%d: %v", index, b)
		}
	}
	return data[:payloadSize+checksumSize]
}

// observeCopy returns the owner of the copy after a removal.
func (o *diskOracle) observeCopy(device ring.DeviceID, operation storage.Operation) *storedKey {
	b, f := o.getFragment(operation.Key)
	defer o.Tracef("device=%d changes %v", device, b)
	switch {
	case operation.Kind == storage.OperationPutBlob:
		o.storeFragment(device, operation)
		if f.corrupt.contains(device) {
			o.Counts["repair.corrupt_copy"]++
		} else if f.credited.contains(device) {
			o.Counts["repair.lost_copy"]++
		}
		f.addCopy(device, operation.Value)
		return nil
	case operation.Kind == storage.OperationDeleteBlob:
		f.recordCopyEnd(o.devices[device-1])
		f.removeCopy(device, false)
		o.Counts["removal."+b.describeRemoval()]++
	case (f.live | f.trashed).contains(device):
		f.addCopy(device, operation.Value)
	}
	return b.owner
}

func (b *storedBlob) describeRemoval() string {
	switch {
	case b.isReferenced:
		return "surplus_copy"
	case b.wasReferenced:
		return "garbage_copy"
	}
	return "orphan_copy"
}

func (f *storedFragment) loadCopy(device ring.DeviceID, store storage.Store) {
	var data []byte
	header, _, err := store.ReadBlob(f.storageKey, 0, func(size int) []byte {
		data = make([]byte, size)
		return data
	})
	// A plain copy may follow fragment 0.
	if err == nil && f.storageKey[len(f.storageKey)-1] == 0 && len(data) == len(f.data)+ring.DataFragmentCount*(len(f.data)-checksumSize) {
		data = data[:len(f.data)]
	}
	if err == nil && bytes.Equal(data, f.data) {
		f.addCopy(device, header)
	} else if err == nil {
		f.corrupt |= makeDeviceSet(device)
	}
}

// findNamedBlobs needs no knowledge of the object format: an ID is 16 random bytes, stored verbatim.
func (k *storedKey) findNamedBlobs(encoded []byte) (named []*storedBlob) {
	for _, b := range slices.Concat(k.blobs, k.anchored) {
		if bytes.Contains(encoded, b.id[:]) {
			named = append(named, b)
		}
	}
	return named
}

// readSmallContents returns nil for a blob of several blocks, which no page or manifest here has.
func (b *storedBlob) readSmallContents() (contents []byte) {
	fragments := b.extents[0].fragments
	for _, f := range fragments[:min(len(fragments), ring.DataFragmentCount)] {
		if size := len(f.data) - checksumSize; size > 0 && size <= blob.MaxInlineSize {
			contents = append(contents, f.data[:size]...)
		}
	}
	return contents
}

func (o *diskOracle) readPage(id blob.ID) []byte { return o.blobs[id].readSmallContents() }

// markReferenced skips the children that removed lists for a page.
func markReferenced(blobs []*storedBlob, removed map[blob.ID][]blob.ID) {
	for _, b := range blobs {
		if !b.wasReferenced {
			b.children = b.owner.findNamedBlobs(b.readSmallContents())
		}
		b.isReferenced, b.wasReferenced = true, true
		isRemoved := func(child *storedBlob) bool { return slices.Contains(removed[b.id], child.id) }
		markReferenced(slices.DeleteFunc(slices.Clone(b.children), isRemoved), removed)
	}
}

// isUploadOpen reports whether the chosen record of k lists the upload of part.
func (k *storedKey) isUploadOpen(part catalog.Key) bool {
	id, _ := part.Part()
	return k.chosen.IsLive() && bytes.Contains(k.chosen.State.Value, id[:]) &&
		slices.ContainsFunc(testutil.MustSucceed(object.Summarize(k.chosen.State)).Uploads, func(upload object.UploadInfo) bool {
			return upload.UploadID == object.FormatUploadID(id)
		})
}

func (o *diskOracle) updateReferences(owner *storedKey) {
	for _, b := range slices.Concat(owner.blobs, owner.anchored) {
		b.isReferenced = false
	}
	if owner.chosen.IsLive() {
		removed := testutil.MustSucceed(object.ListRemovedBlobs(owner.chosen.State, o.readPage))
		o.Counts["object.page_with_removal"] += len(removed)
		markReferenced(owner.findNamedBlobs(owner.chosen.State.Value), removed)
	}
	for _, part := range owner.parts {
		if part.chosen.IsLive() && owner.isUploadOpen(part.key) {
			markReferenced(owner.findNamedBlobs(part.chosen.State.Value), nil)
		}
	}
}

// countCopies returns the number of replicas, or of distinct fragments on distinct devices, with the credited ones.
func (e *storedExtent) countCopies() int {
	return e.matchCopies(func(f *storedFragment) deviceSet { return f.live | f.credited })
}

// matchCopies returns the number of replicas, or of distinct fragments with distinct holders.
func (e *storedExtent) matchCopies(listHolders func(*storedFragment) deviceSet) (count int) {
	if len(e.fragments) == 1 {
		return listHolders(&e.fragments[0]).countDevices()
	}
	var assigned [maxDeviceCount]*storedFragment
	var visited deviceSet
	var assignFragment func(*storedFragment) bool
	assignFragment = func(f *storedFragment) bool {
		for device, holders := ring.DeviceID(1), listHolders(f); holders>>device != 0; device++ {
			if (holders &^ visited).contains(device) {
				visited |= makeDeviceSet(device)
				if assigned[device] == nil || assignFragment(assigned[device]) {
					assigned[device] = f
					return true
				}
			}
		}
		return false
	}
	for index := range e.fragments {
		visited = 0
		if assignFragment(&e.fragments[index]) {
			count++
		}
	}
	return count
}

func (e *storedExtent) countDataFragments() int { return min(len(e.fragments), ring.DataFragmentCount) }

// getLossTolerance returns the number of devices whose loss the extent must survive.
func (e *storedExtent) getLossTolerance() int {
	if e.wasComplete && len(e.fragments) > 1 {
		return ring.ParityFragmentCount
	}
	return 2
}

func (o *diskOracle) checkCopyCount(b *storedBlob) {
	for _, e := range b.extents {
		if expected := e.countDataFragments() + e.getLossTolerance(); b.isReferenced && e.countCopies() < expected {
			o.reportViolation("too few blob copies: copy_count=%d, expected %d: %v", e.countCopies(), expected, b)
		}
	}
}

// findPrimaries returns the devices on which the fragment with index belongs.
func findPrimaries(placement ring.Placement, index int) deviceSet {
	if placement.Partition.Policy() == ring.Hot {
		return makeDeviceSet(placement.Current[:ring.Hot.CopyCount()]...)
	}
	return makeDeviceSet(placement.Current[index])
}

func (e *storedExtent) isComplete(placement ring.Placement) bool {
	for index, f := range e.fragments {
		if findPrimaries(placement, index)&^f.live != 0 {
			return false
		}
	}
	return !placement.IsJoint()
}

// withdrawCredit ends the credit of each extent of b that has been repaired.
func (o *diskOracle) withdrawCredit(b *storedBlob) {
	placement := testutil.MustSucceed(o.getMap().Locate(b.owner.key))
	for _, e := range b.extents {
		if b.isReferenced && e.isComplete(placement) {
			e.wasComplete = true
			for index := range e.fragments {
				e.fragments[index].credited = 0
			}
		}
	}
}

// toleratesLoss reports whether the fault model permits destroying the copies of b on devices. It first
// withdraws the credit of each extent that has been repaired.
func (o *diskOracle) toleratesLoss(b *storedBlob, devices deviceSet) bool {
	// A CompleteUpload in progress can reference a replaced part again.
	if b.wasReferenced && !b.isReferenced && !b.isPart || o.isBucketFinished(b.owner.key) {
		return true
	}
	o.withdrawCredit(b)
	for _, e := range b.extents {
		var lost deviceSet
		for _, f := range e.fragments {
			lost |= f.credited | f.live&devices
		}
		if lost.countDevices() > e.getLossTolerance() {
			return false
		}
	}
	return true
}
