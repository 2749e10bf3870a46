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

	// MaxInlineSize is the limit of the content size of a hot blob that travels in an Accept.
	MaxInlineSize = blockSize
)

// layout is the geometry of one extent. A replica holds the whole extent. Data fragment i holds
// the i-th contiguous eighth, padded with zeros, so a short range usually lies in one fragment.
type layout struct {
	policy     ring.Policy
	extentSize int
	format     Format
}

func getMaxExtentSize(policy ring.Policy) int {
	if policy == ring.Cold {
		return coldExtentSize
	}
	return hotExtentSize
}

// CountExtents returns the number of extents of r under policy.
func (r *Ref) CountExtents(policy ring.Policy) int {
	return divideRoundingUp(int(r.Size), r.Format.scaleSize(getMaxExtentSize(policy)))
}

func (r *Ref) makeLayout(policy ring.Policy, extent int) layout {
	maxSize := r.Format.scaleSize(getMaxExtentSize(policy))
	return layout{policy, min(int(r.Size)-extent*maxSize, maxSize), r.Format}
}

func (h *Header) makeLayout(policy ring.Policy) layout {
	return layout{policy, int(h.ExtentSize), h.Format}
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

func (l layout) blockCount() int { return divideRoundingUp(l.payloadSize(), l.format.blockSize()) }

// storedSize returns the size of one copy with its checksums.
func (l layout) storedSize() int { return l.payloadSize() + l.blockCount()*checksumSize }

// getRangeSize returns the stored size of blockCount blocks from firstBlock.
func (l layout) getRangeSize(firstBlock, blockCount int) int {
	return min(blockCount*l.format.storedBlockSize(), l.storedSize()-firstBlock*l.format.storedBlockSize())
}

func (f Format) countBlocks(stored []byte) int {
	return divideRoundingUp(len(stored), f.storedBlockSize())
}

// splitBlock returns the payload and the checksum of block index of stored.
func (f Format) splitBlock(stored []byte, index int) (payload, checksum []byte) {
	start := index * f.storedBlockSize()
	end := min(start+f.storedBlockSize(), len(stored))
	return stored[start : end-checksumSize : end-checksumSize], stored[end-checksumSize : end]
}

// removeChecksums joins the payloads of the blocks in place. It does not write to the first block.
func (f Format) removeChecksums(stored []byte) []byte {
	blockCount := f.countBlocks(stored)
	for index := 1; index < blockCount; index++ {
		payload, _ := f.splitBlock(stored, index)
		copy(stored[index*f.blockSize():], payload)
	}
	return stored[:len(stored)-blockCount*checksumSize]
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
func (f Format) writeChecksum(c CopyID, stored []byte, firstBlock, index int) {
	payload, checksum := f.splitBlock(stored, index)
	binary.LittleEndian.PutUint64(checksum, c.computeChecksum(firstBlock+index, payload))
}

// verifyBlocks checks that stored holds the blocks of the copy from firstBlock, in expectedSize bytes.
func (f Format) verifyBlocks(c CopyID, stored []byte, firstBlock, expectedSize int) error {
	if len(stored) != expectedSize {
		return rpc.Errorf(rpc.CodeCorrupt, "blob=%x extent=%d fragment=%d: size=%d expected_size=%d", c.Blob, c.Extent,
			c.Fragment, len(stored), expectedSize)
	}
	for index := range f.countBlocks(stored) {
		payload, checksum := f.splitBlock(stored, index)
		if binary.LittleEndian.Uint64(checksum) != c.computeChecksum(firstBlock+index, payload) {
			return rpc.Errorf(rpc.CodeCorrupt, "blob=%x extent=%d fragment=%d block=%d: checksum mismatch", c.Blob, c.Extent,
				c.Fragment, firstBlock+index)
		}
	}
	return nil
}

// computeCopyDigest hashes the block checksums of a whole copy.
func (f Format) computeCopyDigest(stored []byte) uint64 {
	var checksums [maxBlockCount * checksumSize]byte
	blockCount := f.countBlocks(stored)
	for index := range blockCount {
		_, checksum := f.splitBlock(stored, index)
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
	if h.ExtentSize == 0 || int(h.ExtentSize) > h.Format.scaleSize(getMaxExtentSize(policy)) || len(h.Digests) != countFragments(policy) ||
		int(h.Fragment) >= len(h.Digests) || h.Origin.Class >= ClassCount || h.Format >= formatCount {
		return rpc.Errorf(rpc.CodeInvalid, "blob=%x: header is invalid for policy=%v: extent_size=%d fragment=%d digest_count=%d class=%d format=%d",
			h.ID, policy, h.ExtentSize, h.Fragment, len(h.Digests), h.Origin.Class, h.Format)
	}
	return nil
}

// verifyCopy checks the header, every block and the digest of a whole copy.
func verifyCopy(policy ring.Policy, header *Header, stored []byte) error {
	if err := header.validate(policy); err != nil {
		return err
	}
	if err := header.Format.verifyBlocks(header.CopyID(), stored, 0, header.makeLayout(policy).storedSize()); err != nil {
		return err
	}
	if digest := header.Format.computeCopyDigest(stored); digest != header.Digests[header.Fragment] {
		return rpc.Errorf(rpc.CodeCorrupt, "blob=%x extent=%d fragment=%d: digest=%016x upload_digest=%016x",
			header.ID, header.Extent, header.Fragment, digest, header.Digests[header.Fragment])
	}
	return nil
}
