package blob

import (
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/reedsolomon"

	"ringstore/internal/base/buffer"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// getCodec returns the 8+4 code. Its matrix, the library's default, is part of the disk format.
var getCodec = sync.OnceValue(func() reedsolomon.Encoder {
	codec, err := reedsolomon.New(ring.DataFragmentCount, ring.ParityFragmentCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("blob: create the Reed-Solomon codec: %v", err))
	}
	return codec
})

// stripe holds the same range of blocks, in stored form, of some fragments of one extent. It owns
// one reference to each buffer.
//
// The code works byte by byte, so it runs on the stored form without a copy: the bytes that it
// computes at the offsets of checksums are overwritten afterwards.
type stripe [maxCopyCount]rpc.Payload

func (s *stripe) allocateFragment(fragment, size int) []byte {
	owner := buffer.Get(size)
	s[fragment] = rpc.Payload{Data: owner.Data, Owner: owner}
	return owner.Data
}

func (s *stripe) release() {
	for fragment := range s {
		s[fragment].Owner.Release()
	}
	*s = stripe{}
}

func (s *stripe) collectFragments() (present fragmentSet) {
	for fragment := range s {
		if s[fragment].Data != nil {
			present |= 1 << fragment
		}
	}
	return present
}

func (s *stripe) listShards() [][]byte {
	shards := make([][]byte, maxCopyCount)
	for fragment := range s {
		shards[fragment] = s[fragment].Data
	}
	return shards
}

func (s *stripe) writeChecksums(format Format, id CopyID, fragments fragmentSet, firstBlock int) {
	for ; fragments != 0; fragments &= fragments - 1 {
		id.Fragment = uint8(fragments.findLowest())
		stored := s[id.Fragment].Data
		for index := range format.countBlocks(stored) {
			format.writeChecksum(id, stored, firstBlock, index)
		}
	}
}

// readData fills the data fragments of a whole extent from reader.
func (s *stripe) readData(id CopyID, geometry layout, reader io.Reader) error {
	for fragment := range CountDataFragments(geometry.policy) {
		id.Fragment = uint8(fragment)
		stored := s.allocateFragment(fragment, geometry.storedSize())
		if err := geometry.format.fillCopy(id, stored, reader, max(geometry.extentSize-fragment*geometry.payloadSize(), 0)); err != nil {
			return err
		}
	}
	return nil
}

// fillCopy fills the blocks of stored with at most availableSize bytes of reader, then with zeros.
func (f Format) fillCopy(id CopyID, stored []byte, reader io.Reader, availableSize int) error {
	for index := range f.countBlocks(stored) {
		payload, _ := f.splitBlock(stored, index)
		size := min(len(payload), availableSize)
		if err := readExactly(reader, payload[:size]); err != nil {
			return fmt.Errorf("read the contents of blob=%x: %w", id.Blob, err)
		}
		clear(payload[size:])
		availableSize -= size
		f.writeChecksum(id, stored, 0, index)
	}
	return nil
}

// readExactly differs from io.ReadFull in that it returns an error that arrives with the last
// bytes, which is how a verifying reader reports a digest mismatch.
func readExactly(reader io.Reader, destination []byte) error {
	for len(destination) > 0 {
		size, err := reader.Read(destination)
		destination = destination[size:]
		if err == io.EOF && len(destination) > 0 {
			return io.ErrUnexpectedEOF
		}
		if err != nil && err != io.EOF {
			return err
		}
	}
	return nil
}

// encodeParity adds the parity fragments to the data fragments of a whole extent.
func (s *stripe) encodeParity(format Format, id CopyID) error {
	for fragment := ring.DataFragmentCount; fragment < maxCopyCount; fragment++ {
		s.allocateFragment(fragment, len(s[0].Data))
	}
	if err := getCodec().Encode(s.listShards()); err != nil {
		return fmt.Errorf("encode blob=%x extent=%d: %w", id.Blob, id.Extent, err)
	}
	s.writeChecksums(format, id, allFragments&^dataFragments, 0)
	return nil
}

// rebuildFragments adds the missing fragments to a stripe that holds at least 8 others.
func (s *stripe) rebuildFragments(format Format, id CopyID, missing fragmentSet, firstBlock int) error {
	present := s.collectFragments()
	if missing&^dataFragments != 0 {
		// The codec computes parity from all data fragments.
		missing |= dataFragments &^ present
	}
	shards, size := s.listShards(), len(s[present.findLowest()].Data)
	isRequired := make([]bool, maxCopyCount)
	for fragment := range s {
		isRequired[fragment] = missing.contains(fragment)
		if isRequired[fragment] {
			shards[fragment] = s.allocateFragment(fragment, size)[:0]
		}
	}
	if err := getCodec().ReconstructSome(shards, isRequired); err != nil {
		return fmt.Errorf("rebuild blob=%x extent=%d: %w", id.Blob, id.Extent, err)
	}
	s.writeChecksums(format, id, missing, firstBlock)
	return nil
}

func (s *stripe) computeDigests(format Format, policy ring.Policy) []uint64 {
	digests := make([]uint64, countFragments(policy))
	for fragment := range digests {
		digests[fragment] = format.computeCopyDigest(s[fragment].Data)
	}
	return digests
}
