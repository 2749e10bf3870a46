package blob

import "ringstore/internal/base/encryption"

// Format selects the size of a blob's blocks. Every other size of the layout is a fixed number of blocks, so a blob
// has the same blocks, extents and round trips in both formats. The values are part of the disk format.
type Format uint8

const (
	// FormatPlain has blocks of blockSize bytes.
	FormatPlain Format = iota
	// FormatEncrypted has blocks with room for the authentication tag of blockSize bytes.
	FormatEncrypted
	formatCount

	maxStoredBlockSize = encryption.SealedChunkSize + checksumSize
)

func (f Format) blockSize() int {
	if f == FormatEncrypted {
		return encryption.SealedChunkSize
	}
	return blockSize
}

func (f Format) storedBlockSize() int { return f.blockSize() + checksumSize }

// readStride is the distance between two blocks in the memory of a rangeReader. Plain blocks are joined there, so that one
// write sends many. Encrypted ones stay where they are, because the decryption joins them.
func (f Format) readStride() int {
	if f == FormatEncrypted {
		return f.storedBlockSize()
	}
	return f.blockSize()
}

// scaleSize converts plainSize, a whole number of blocks of FormatPlain, to as many blocks of f.
func (f Format) scaleSize(plainSize int) int { return plainSize / blockSize * f.blockSize() }

func (f Format) getContentSize(size int64) int64 {
	if f == FormatEncrypted {
		return encryption.GetPlaintextSize(size)
	}
	return size
}

// ContentSize returns Size without the authentication tags.
func (r *Ref) ContentSize() int64 { return r.Format.getContentSize(int64(r.Size)) }

// ContentSize returns ExtentSize without the authentication tags.
func (h *Header) ContentSize() int64 { return h.Format.getContentSize(int64(h.ExtentSize)) }
