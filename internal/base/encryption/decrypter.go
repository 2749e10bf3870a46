package encryption

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"slices"

	"ringstore/internal/base/buffer"
)

// ErrAuthentication means that a chunk is not the one that was sealed for its position.
var ErrAuthentication = errors.New("the ciphertext fails authentication")

// Blob describes one encrypted blob of an object.
type Blob struct {
	PlaintextSize int64
	Salt          []byte
}

// Decrypter is an io.Writer that takes the ciphertext of a range of concatenated blobs. It passes on only bytes of
// authenticated chunks, and never modifies the ciphertext, which caches may share.
type Decrypter struct {
	// CiphertextOffset and CiphertextLength delimit the bytes of the concatenation that Write expects: whole chunks.
	CiphertextOffset, CiphertextLength int64

	key *DataKey
	// The next chunk is chunkIndex of blobs[0]. cipher is nil or belongs to that blob.
	blobs      []Blob
	chunkIndex int64
	cipher     cipher.AEAD
	nonce      chunkNonce
	// skippedSize bytes of the next chunk precede the remainingSize bytes of the range.
	skippedSize, remainingSize int64
	// partial collects a chunk that spans several writes.
	partial *buffer.Buffer
	// output is nil after TakePlaintext. Its capacity is at least outputSize.
	output     *buffer.Buffer
	outputSize int
}

// NewDecrypter selects length bytes from offset of the plaintext, which must have them. The caller releases the result.
func (k *DataKey) NewDecrypter(blobs []Blob, offset, length int64) *Decrypter {
	d := &Decrypter{key: k, remainingSize: length}
	if length > 0 {
		first, last := locateChunk(blobs, offset), locateChunk(blobs, offset+length-1)
		d.blobs, d.chunkIndex, d.skippedSize = blobs[first.blobIndex:], first.blobOffset/ChunkSize, first.blobOffset%ChunkSize
		d.CiphertextOffset, d.CiphertextLength = first.ciphertextStart, last.ciphertextEnd-first.ciphertextStart
	}
	d.outputSize = int(d.CiphertextLength)
	return d
}

// LimitOutput precedes the first Write, if the caller takes the plaintext of at most ciphertextSize bytes of whole chunks at a time.
func (d *Decrypter) LimitOutput(ciphertextSize int) { d.outputSize = min(d.outputSize, ciphertextSize) }

// chunkPosition locates a byte of the plaintext in its blob, and its sealed chunk in the concatenated ciphertext.
type chunkPosition struct {
	blobIndex                                  int
	blobOffset, ciphertextStart, ciphertextEnd int64
}

func locateChunk(blobs []Blob, offset int64) chunkPosition {
	index, blobStart := 0, int64(0)
	for ; offset >= blobs[index].PlaintextSize; index++ {
		offset -= blobs[index].PlaintextSize
		blobStart += GetCiphertextSize(blobs[index].PlaintextSize)
	}
	start := blobStart + offset/ChunkSize*SealedChunkSize
	return chunkPosition{index, offset, start, min(start+SealedChunkSize, blobStart+GetCiphertextSize(blobs[index].PlaintextSize))}
}

func getEmptyBuffer(capacity int) *buffer.Buffer {
	pooled := buffer.Get(capacity)
	pooled.Data = pooled.Data[:0]
	return pooled
}

// Write adds the plaintext of each chunk that it completes to the result of TakePlaintext.
func (d *Decrypter) Write(ciphertext []byte) (int, error) {
	for rest := ciphertext; len(rest) > 0; {
		if d.remainingSize == 0 {
			return 0, fmt.Errorf("%d bytes follow the last chunk: %w", len(rest), ErrAuthentication)
		}
		for d.chunkIndex*ChunkSize >= d.blobs[0].PlaintextSize {
			d.blobs, d.chunkIndex, d.cipher = d.blobs[1:], 0, nil
		}
		var sealed []byte
		sealed, rest = d.cutChunk(rest, int(min(d.blobs[0].PlaintextSize-d.chunkIndex*ChunkSize, ChunkSize))+tagSize)
		if sealed == nil {
			break
		}
		if err := d.openChunk(sealed); err != nil {
			return 0, err
		}
	}
	return len(ciphertext), nil
}

// cutChunk returns the next sealedSize bytes, or nil if ciphertext ends before them.
func (d *Decrypter) cutChunk(ciphertext []byte, sealedSize int) (sealed, rest []byte) {
	if (d.partial == nil || len(d.partial.Data) == 0) && len(ciphertext) >= sealedSize {
		return ciphertext[:sealedSize], ciphertext[sealedSize:]
	}
	if d.partial == nil {
		d.partial = getEmptyBuffer(SealedChunkSize)
	}
	count := min(len(ciphertext), sealedSize-len(d.partial.Data))
	d.partial.Data = append(d.partial.Data, ciphertext[:count]...)
	if len(d.partial.Data) == sealedSize {
		sealed, d.partial.Data = d.partial.Data, d.partial.Data[:0]
	}
	return sealed, ciphertext[count:]
}

func (d *Decrypter) openChunk(sealed []byte) error {
	if d.cipher == nil {
		d.cipher = d.key.newChunkCipher(d.blobs[0].Salt)
	}
	if d.output == nil {
		d.output = getEmptyBuffer(d.outputSize)
	}
	start, isLast := len(d.output.Data), (d.chunkIndex+1)*ChunkSize >= d.blobs[0].PlaintextSize
	d.output.Data = slices.Grow(d.output.Data, len(sealed)-tagSize)
	plaintext, err := d.cipher.Open(d.output.Data[start:], d.nonce.encodePosition(d.chunkIndex, isLast), sealed, nil)
	if err != nil {
		d.output.Data = d.output.Data[:0]
		return fmt.Errorf("chunk_index=%d: %w", d.chunkIndex, ErrAuthentication)
	}
	size := min(int64(len(plaintext))-d.skippedSize, d.remainingSize)
	if d.skippedSize > 0 {
		copy(plaintext, plaintext[d.skippedSize:][:size])
	}
	d.output.Data = d.output.Data[:start+int(size)]
	d.chunkIndex, d.skippedSize, d.remainingSize = d.chunkIndex+1, 0, d.remainingSize-size
	return nil
}

// TakePlaintext returns the bytes since its last call, in a buffer that the caller releases.
func (d *Decrypter) TakePlaintext() *buffer.Buffer {
	plaintext := d.output
	if plaintext == nil {
		return getEmptyBuffer(0)
	}
	d.output = nil
	return plaintext
}

// Release ends the use of d.
func (d *Decrypter) Release() {
	d.partial.Release()
	d.output.Release()
	d.partial, d.output = nil, nil
}
