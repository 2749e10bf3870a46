package blob

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// A plain copy is the unencoded contents of a small cold blob: its 8 data fragments without their checksums. The
// first reachable primary caches it in memory and returns it with a probe, so that a read needs no fragment.
//
// Invariants:
//   - A plain copy counts for no durability. No receipt or margin includes it.
//   - A reader uses it only if it matches the digest in the record.
const (
	maxPlainCopySize = MaxInlineSize
	// bytesPerMissSlot relates the number of misses that a cache remembers to its capacity.
	bytesPerMissSlot = 16 << 10
	offerTimeout     = time.Second

	// fullHitRate is a hit rate of 100%. Each read has a weight of 1/hitRateWindow in the moving average.
	fullHitRate   = 1 << 16
	hitRateWindow = 32
	// Below minHitRate, four needless fragment reads at each hit cost less than four more calls at each miss.
	minHitRate = fullHitRate * 2 / 3
)

// offerMethod carries only a plain copy.
var offerMethod = rpc.NewMethod[putRequest, rpc.Empty](rpc.BlobMethods+32, "blob.offer", rpc.RoleNode|rpc.RoleGateway)

// getPlainCopySize returns 0 if the blob of header cannot have a plain copy.
func getPlainCopySize(policy ring.Policy, header *Header) int {
	if policy != ring.Cold || header.Extent != 0 || header.ContentSize() > maxPlainCopySize {
		return 0
	}
	return header.makeLayout(policy).payloadSize() * ring.DataFragmentCount
}

// verifyPlainCopy checks contents against the digests of the data fragments in header.
func verifyPlainCopy(policy ring.Policy, header *Header, contents []byte) error {
	if err := header.validate(policy); err != nil {
		return err
	}
	if size := getPlainCopySize(policy, header); size == 0 || len(contents) != size {
		return rpc.Errorf(rpc.CodeInvalid, "blob=%x: plain_copy_size=%d expected_size=%d", header.ID, len(contents), size)
	}
	payloadSize := len(contents) / ring.DataFragmentCount
	for fragment := range ring.DataFragmentCount {
		var checksum [checksumSize]byte
		id := CopyID{Blob: header.ID, Fragment: uint8(fragment)}
		binary.LittleEndian.PutUint64(checksum[:], id.computeChecksum(0, contents[fragment*payloadSize:][:payloadSize]))
		if xxh3.Hash(checksum[:]) != header.Digests[fragment] {
			return rpc.Errorf(rpc.CodeCorrupt, "blob=%x: the plain copy differs from the upload in fragment=%d", header.ID, fragment)
		}
	}
	return nil
}

// plainCopyCache holds the plain copies of one device. It is safe for concurrent use.
type plainCopyCache struct {
	entries      *lru.Cache[ID, *Copy]
	recentMisses lru.MissFilter
	hitCount     atomic.Int64
}

// EnablePlainCopies lets the device cache up to capacity bytes of small cold blobs. It may be called before the
// Device is used.
func (d *Device) EnablePlainCopies(capacity int) {
	if capacity > 0 {
		d.plainCopies = &plainCopyCache{
			entries: lru.New[ID, *Copy](capacity, nil), recentMisses: make(lru.MissFilter, divideRoundingUp(capacity, bytesPerMissSlot)),
		}
	}
}

// PlainCopyStatistics has no MissCount, because a device does not know whether it should hold a plain copy.
func (d *Device) PlainCopyStatistics() CacheStatistics {
	c := d.plainCopies
	if c == nil {
		return CacheStatistics{}
	}
	return CacheStatistics{HitCount: int(c.hitCount.Load()), Size: c.entries.Size()}
}

// EvictPlainCopies frees the memory of blobs that will not be read again. It never blocks.
func (d *Device) EvictPlainCopies(ids []ID) {
	for index := 0; d.plainCopies != nil && index < len(ids); index++ {
		d.plainCopies.entries.Remove(ids[index])
	}
}

// addPlainCopy does not retain contents.
func (d *Device) addPlainCopy(policy ring.Policy, header *Header, contents []byte) error {
	if err := verifyPlainCopy(policy, header, contents); err != nil || d.plainCopies == nil {
		return err
	}
	plain := &Copy{Header: *header, Data: bytes.Clone(contents), IsPlain: true}
	plain.Header.Digests = slices.Clone(header.Digests)
	d.plainCopies.addEntry(plain)
	return nil
}

func (c *plainCopyCache) addEntry(plain *Copy) {
	c.entries.Add(plain.Header.ID, plain, cap(plain.Data)+2*lru.EntryOverhead)
}

// readSmallColdCopy prefers the plain copy to the local fragment. The caller must not modify the result.
func (d *Device) readSmallColdCopy(view storage.Store, partition ring.PartitionID, owner catalog.Key, id ID) (*Copy, error) {
	c := d.plainCopies
	if c != nil {
		if plain, found := c.entries.Find(id); found {
			c.hitCount.Add(1)
			return plain, nil
		}
	}
	if storage.HasCostlySeeks(d.Store) {
		return d.readWithOneSeek(view, partition, owner, id)
	}
	if plain := d.readPlainCopyOnFlash(view, partition, owner, id); plain != nil {
		if c != nil && c.recentMisses.RecordMiss(xxh3.Hash(id[:])) {
			c.addEntry(plain)
		}
		return plain, nil
	}
	fragment, err := d.readSmallFragment(view, partition, owner, id)
	if c != nil && fragment != nil && getPlainCopySize(ring.Cold, &fragment.Header) > 0 {
		fragment.RequestsPlainCopy = c.recentMisses.RecordMiss(xxh3.Hash(id[:]))
	}
	return fragment, err
}

func (s *Server) handleOffer(caller rpc.Peer, request *putRequest, respond func(*rpc.Empty, error)) {
	device, err := s.findOwnerDevice(caller, request.Route, request.Owner, false)
	id := request.Header.CopyID()
	if err == nil && mayHavePlainCopy(request.Route.Partition.Policy(), id) && device.storesPlainCopy(&request.Header) {
		// A corrupt cached copy would hide the stored one, and make each read send another offer.
		device.EvictPlainCopies([]ID{id.Blob})
		err = device.storeOfferedCopy(Address{Partition: request.Route.Partition, Owner: request.Owner, CopyID: id}, request.Data)
	} else if err == nil {
		err = device.addPlainCopy(request.Route.Partition.Policy(), &request.Header, request.Data)
	}
	respond(&rpc.Empty{}, err)
}

// splitPlainCopy returns the stored copy in payload, and the plain copy that follows it, if any.
func splitPlainCopy(policy ring.Policy, header *Header, payload []byte) (stored, plain []byte) {
	storedSize := header.makeLayout(policy).storedSize()
	if len(payload) != storedSize+getPlainCopySize(policy, header) {
		return payload, nil
	}
	return payload[:storedSize:storedSize], payload[storedSize:]
}

// joinPlainCopy returns the one-block fragment followed by the plain copy, in a buffer that the caller releases.
func (s *stripe) joinPlainCopy(fragment uint8) rpc.Payload {
	payloadSize := len(s[fragment].Data) - checksumSize
	joined := buffer.Get(len(s[fragment].Data) + ring.DataFragmentCount*payloadSize)
	return rpc.Payload{Data: s.appendPlainCopy(append(joined.Data[:0], s[fragment].Data...)), Owner: joined}
}

// findPlainCopyHolder returns the first reachable record primary that sheds no copies, which is usually the coordinator, or 0.
func (c *Client) findPlainCopyHolder(m *catalog.Map, placement ring.Placement) ring.DeviceID {
	for _, device := range placement.Current[:ring.Cold.QuorumSize()] {
		if c.environment.RankDevice(m, placement.Partition, device) < catalog.RankShedding {
			return device
		}
	}
	return 0
}

// SelectPlainCopySource returns the only device of a cold partition whose probe should return a small blob. It returns
// 0 if too few recent reads have found a plain copy, so that every probe should return its fragment.
func (c *Client) SelectPlainCopySource(placement ring.Placement) ring.DeviceID {
	if c.plainHitRate.Load() < minHitRate {
		return 0
	}
	return c.LocatePlainCopy(placement)
}

// LocatePlainCopy returns the device of a cold partition whose probe may return a plain copy, or 0.
func (c *Client) LocatePlainCopy(placement ring.Placement) ring.DeviceID {
	return c.findPlainCopyHolder(c.environment.Maps.Current(), placement)
}

// recordPlainCopyResult may lose a concurrent update, which is harmless.
func (c *Client) recordPlainCopyResult(isHit bool) {
	rate := c.plainHitRate.Load()
	rate -= rate / hitRateWindow
	if isHit {
		rate += fullHitRate / hitRateWindow
	}
	c.plainHitRate.Store(rate)
}

// findPlainContents returns the verified bytes of ref if one of copies is its plain copy.
func (c *Client) findPlainContents(copies []Copy, ref Ref) []byte {
	for index := range copies {
		plain := &copies[index]
		if plain.IsPlain && plain.Header.describesBlob(ring.Cold, ref) && verifyPlainCopy(ring.Cold, &plain.Header, plain.Data) == nil {
			c.recordPlainCopyResult(true)
			return plain.Data[:ref.Size:ref.Size]
		}
	}
	if len(copies) > 0 && len(copies[0].Header.Digests) == maxCopyCount {
		c.recordPlainCopyResult(false)
	}
	return nil
}

// offerPlainCopy sends contents, the verified bytes of ref, to the holder if its element of copies requests them or
// is a corrupt plain copy. The capacity of contents covers the zeros that pad it. It does not wait for the reply.
func (c *Client) offerPlainCopy(owner catalog.Key, ref Ref, contents []byte, copies []Copy) {
	m := c.environment.Maps.Current()
	for index := range copies {
		probed := &copies[index]
		if !probed.IsPlain && !probed.RequestsPlainCopy || !probed.Header.describesBlob(ring.Cold, ref) {
			continue
		}
		placement, err := m.Locate(owner)
		if err != nil {
			return
		}
		holder := c.findPlainCopyHolder(m, placement)
		if probed.IsPlain && holder != 0 || slices.Index(placement.Current, holder) == int(probed.Header.Fragment) {
			request := &putRequest{Route: m.MakeRoute(placement, holder), Owner: owner, Header: probed.Header}
			request.Data = contents[:getPlainCopySize(ring.Cold, &probed.Header)]
			// After a lost offer, the holder repeats its request.
			offerMethod.Send(c.environment.Transport, m.DevicePeer(holder), request, c.environment.Runtime.Now().Add(offerTimeout),
				func(*rpc.Empty, error) {})
			return
		}
	}
}
