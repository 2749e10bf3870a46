package encryption

import (
	"crypto/cipher"
	"errors"
	"io"
	"math"

	"ringstore/internal/base/buffer"
)

// Encrypter reads plaintext and yields the ciphertext of one blob. It seals a chunk in the destination of Read
// if it fits there, so a caller that reads whole sealed chunks causes no copy.
type Encrypter struct {
	source io.Reader
	cipher cipher.AEAD
	nonce  chunkNonce
	// maxSize bounds the plaintext, and chunkIndex is that of the next chunk.
	maxSize, chunkIndex int64
	// nextByte is the first byte of the next chunk. It has shown that the previous chunk was not the last.
	nextByte byte
	// unread is the rest of a sealed chunk in scratch.
	scratch *buffer.Buffer
	unread  []byte
	// err follows unread.
	err error
}

// NewEncrypter takes the size of source, or a negative size if it is unknown. The caller releases the result.
func (k *DataKey) NewEncrypter(salt []byte, source io.Reader, size int64) *Encrypter {
	if size < 0 {
		size = math.MaxInt64
	}
	return &Encrypter{source: source, cipher: k.newChunkCipher(salt), maxSize: size}
}

// Read returns the errors of the source unchanged.
func (e *Encrypter) Read(destination []byte) (int, error) {
	if len(e.unread) == 0 && e.err == nil {
		chunkSize := int(min(e.maxSize-e.chunkIndex*ChunkSize, ChunkSize))
		if len(destination) >= chunkSize+tagSize {
			sealed := e.sealChunk(destination, chunkSize)
			return len(sealed), e.err
		}
		if e.scratch == nil {
			e.scratch = buffer.Get(chunkSize + tagSize)
		}
		e.unread = e.sealChunk(e.scratch.Data, chunkSize)
	}
	count := copy(destination, e.unread)
	e.unread = e.unread[count:]
	if len(e.unread) > 0 {
		return count, nil
	}
	return count, e.err
}

// sealChunk reads up to chunkSize bytes into memory and seals them there. It sets e.err unless another chunk follows.
func (e *Encrypter) sealChunk(memory []byte, chunkSize int) []byte {
	size := 0
	if e.chunkIndex > 0 {
		memory[0], size = e.nextByte, 1
	}
	for size <= chunkSize && e.err == nil {
		var count int
		count, e.err = e.source.Read(memory[size : chunkSize+1])
		size += count
	}
	isLast := size <= chunkSize
	switch {
	case size == 0 || e.err != nil && e.err != io.EOF: //nolint:errorlint // A wrapped io.EOF is a failure.
		return nil
	case e.chunkIndex*ChunkSize+int64(size) > e.maxSize:
		e.err = errors.New("the plaintext is longer than its declared size")
		return nil
	case !isLast:
		// A source that has returned io.EOF with nextByte returns it again.
		e.nextByte, size, e.err = memory[chunkSize], chunkSize, nil
	}
	nonce := e.nonce.encodePosition(e.chunkIndex, isLast)
	e.chunkIndex++
	return e.cipher.Seal(memory[:0], nonce, memory[:size], nil)
}

// Release ends the use of e.
func (e *Encrypter) Release() {
	e.scratch.Release()
	e.scratch, e.unread = nil, nil
}
