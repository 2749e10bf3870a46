package blob

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// The sizes of the stored form. They are part of the disk format.
const (
	blockSize       = 64 << 10
	checksumSize    = 8
	storedBlockSize = blockSize + checksumSize
	hotExtentSize   = 4 << 20
	coldExtentSize  = 8 << 20
	maxBlockCount   = hotExtentSize / blockSize
	maxCopyCount    = ring.DataFragmentCount + ring.ParityFragmentCount

	// MaxInlineSize is the size limit of a hot blob that travels in an Accept.
	MaxInlineSize = blockSize
)

// layout is the geometry of one extent. A replica holds the whole extent. Data fragment i holds
// the i-th contiguous eighth, padded with zeros, so a short range usually lies in one fragment.
type layout struct {
	policy     ring.Policy
	extentSize int
}

func getMaxExtentSize(policy ring.Policy) int {
	if policy == ring.Cold {
		return coldExtentSize
	}
	return hotExtentSize
}

func countExtents(policy ring.Policy, blobSize uint64) int {
	return divideRoundingUp(int(blobSize), getMaxExtentSize(policy))
}

func makeLayout(policy ring.Policy, blobSize uint64, extent int) layout {
	maxSize := getMaxExtentSize(policy)
	return layout{policy, min(int(blobSize)-extent*maxSize, maxSize)}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// CountDataFragments returns the number of distinct fragments from which an extent can be read.
func CountDataFragments(policy ring.Policy) int {
	if policy == ring.Cold {
		return ring.DataFragmentCount
	}
	return 1
}

// countFragments returns the number of distinct fragments of an extent. All replicas are fragment 0.
func countFragments(policy ring.Policy) int {
	if policy == ring.Cold {
		return maxCopyCount
	}
	return 1
}

// GetPositionFragment returns the fragment that belongs on position, which is below policy.CopyCount.
func GetPositionFragment(policy ring.Policy, position int) uint8 {
	return uint8(position % countFragments(policy))
}

// payloadSize returns the size of one copy without its checksums.
func (l layout) payloadSize() int {
	return divideRoundingUp(l.extentSize, CountDataFragments(l.policy))
}

func (l layout) blockCount() int { return divideRoundingUp(l.payloadSize(), blockSize) }

// storedSize returns the size of one copy with its checksums.
func (l layout) storedSize() int { return l.payloadSize() + l.blockCount()*checksumSize }

// getRangeSize returns the stored size of blockCount blocks from firstBlock.
func (l layout) getRangeSize(firstBlock, blockCount int) int {
	return min(blockCount*storedBlockSize, l.storedSize()-firstBlock*storedBlockSize)
}

func countBlocks(stored []byte) int { return divideRoundingUp(len(stored), storedBlockSize) }

// splitBlock returns the payload and the checksum of block index of stored.
func splitBlock(stored []byte, index int) (payload, checksum []byte) {
	start := index * storedBlockSize
	end := min(start+storedBlockSize, len(stored))
	return stored[start : end-checksumSize : end-checksumSize], stored[end-checksumSize : end]
}

// CopyID identifies a copy among those of its owner.
type CopyID struct {
	Blob     ID
	Extent   uint32
	Fragment uint8
}

// CopyID returns the identity of the copy that h describes.
func (h *Header) CopyID() CopyID { return CopyID{h.ID, h.Extent, h.Fragment} }

func (c CopyID) computeChecksum(block int, payload []byte) uint64 {
	var input [32]byte
	copy(input[:], c.Blob[:])
	binary.LittleEndian.PutUint32(input[16:], c.Extent)
	binary.LittleEndian.PutUint32(input[20:], uint32(c.Fragment)<<24|uint32(block))
	binary.LittleEndian.PutUint64(input[24:], xxh3.Hash(payload))
	return xxh3.Hash(input[:])
}

// writeChecksum completes block index of stored, a range of blocks that starts at firstBlock.
func (c CopyID) writeChecksum(stored []byte, firstBlock, index int) {
	payload, checksum := splitBlock(stored, index)
	binary.LittleEndian.PutUint64(checksum, c.computeChecksum(firstBlock+index, payload))
}

// verifyBlocks checks that stored holds the blocks of the copy from firstBlock, in expectedSize bytes.
func (c CopyID) verifyBlocks(stored []byte, firstBlock, expectedSize int) error {
	if len(stored) != expectedSize {
		return rpc.Errorf(rpc.CodeCorrupt, "blob=%x extent=%d fragment=%d: size=%d expected_size=%d", c.Blob, c.Extent,
			c.Fragment, len(stored), expectedSize)
	}
	for index := range countBlocks(stored) {
		payload, checksum := splitBlock(stored, index)
		if binary.LittleEndian.Uint64(checksum) != c.computeChecksum(firstBlock+index, payload) {
			return rpc.Errorf(rpc.CodeCorrupt, "blob=%x extent=%d fragment=%d block=%d: checksum mismatch", c.Blob, c.Extent,
				c.Fragment, firstBlock+index)
		}
	}
	return nil
}

// computeCopyDigest hashes the block checksums of a whole copy.
func computeCopyDigest(stored []byte) uint64 {
	var checksums [maxBlockCount * checksumSize]byte
	blockCount := countBlocks(stored)
	for index := range blockCount {
		_, checksum := splitBlock(stored, index)
		copy(checksums[index*checksumSize:], checksum)
	}
	return xxh3.Hash(checksums[:blockCount*checksumSize])
}

// extendBlobDigest adds the digests of the next extent to the Ref.Digest of the earlier extents.
func extendBlobDigest(blobDigest uint64, digests []uint64) uint64 {
	var storage [(1 + maxCopyCount) * 8]byte
	input := binary.LittleEndian.AppendUint64(storage[:0], blobDigest)
	for _, digest := range digests {
		input = binary.LittleEndian.AppendUint64(input, digest)
	}
	return xxh3.Hash(input)
}

// validate checks that the fields of h are possible under policy.
func (h *Header) validate(policy ring.Policy) error {
	if h.ExtentSize == 0 || int(h.ExtentSize) > getMaxExtentSize(policy) || len(h.Digests) != countFragments(policy) ||
		int(h.Fragment) >= len(h.Digests) || h.Origin.Class >= ClassCount {
		return rpc.Errorf(rpc.CodeInvalid, "blob=%x: header is invalid for policy=%v: extent_size=%d fragment=%d digest_count=%d class=%d",
			h.ID, policy, h.ExtentSize, h.Fragment, len(h.Digests), h.Origin.Class)
	}
	return nil
}

// verifyCopy checks the header, every block and the digest of a whole copy.
func verifyCopy(policy ring.Policy, header *Header, stored []byte) error {
	if err := header.validate(policy); err != nil {
		return err
	}
	if err := header.CopyID().verifyBlocks(stored, 0, layout{policy, int(header.ExtentSize)}.storedSize()); err != nil {
		return err
	}
	if digest := computeCopyDigest(stored); digest != header.Digests[header.Fragment] {
		return rpc.Errorf(rpc.CodeCorrupt, "blob=%x extent=%d fragment=%d: digest=%016x upload_digest=%016x",
			header.ID, header.Extent, header.Fragment, digest, header.Digests[header.Fragment])
	}
	return nil
}
