package object

import (
	"bytes"
	"crypto/md5"
	"errors"
	"hash"
	"io"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/domain/object/machine"
)

const (
	// MD5 lags the reader of a streamed body by at most hashChunkCount chunks of hashChunkSize bytes.
	hashChunkSize  = 256 << 10
	hashChunkCount = 8
)

func computeDigests(data []byte, algorithm checksum.Algorithm) machine.Digests {
	computed := machine.Digests{Size: int64(len(data)), MD5: md5.Sum(data)}
	if algorithm != checksum.None {
		hasher := algorithm.NewHash()
		hasher.Write(data)
		computed.Checksum = checksum.Value{Algorithm: algorithm, Digest: hasher.Sum(nil)}
	}
	return computed
}

// verifyDigests is called after the reader has returned io.EOF.
func (p *Payload) verifyDigests(computed *machine.Digests) (err error) {
	if p.MD5 != nil && !bytes.Equal(p.MD5, computed.MD5[:]) {
		return machine.NewError(CodeBadDigest, "content_md5=%x differs from the MD5 of the body, %x", p.MD5, computed.MD5)
	}
	expected := p.Checksum.Digest
	if p.GetTrailerDigest != nil {
		if expected, err = p.GetTrailerDigest(); err != nil {
			return err
		}
	}
	if (expected != nil || p.GetTrailerDigest != nil) && !bytes.Equal(expected, computed.Checksum.Digest) {
		return machine.NewError(CodeBadDigest, "the %v checksum=%v differs from that of the body, %v",
			p.Checksum.Algorithm, checksum.Value{Digest: expected}, computed.Checksum)
	}
	return nil
}

// payloadReader returns io.EOF only if its source ends at the declared size.
type payloadReader struct {
	source io.Reader
	// expectedSize may be UnknownSize.
	expectedSize, readSize int64
	// err is the first error returned, io.EOF included.
	err error
}

func (r *payloadReader) Read(destination []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(destination)
	r.readSize += int64(count)
	switch {
	case r.readSize > MaxPutSize:
		err = machine.NewError(CodeEntityTooLarge, "the body exceeds %d bytes", int64(MaxPutSize))
	case r.expectedSize != UnknownSize && r.readSize > r.expectedSize:
		err = machine.NewError(CodeIncompleteBody, "the body is longer than its declared size=%d", r.expectedSize)
	case errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) && r.readSize < r.expectedSize:
		err = machine.NewError(CodeIncompleteBody, "the body ends early, after %d bytes", r.readSize)
	}
	r.err = err
	return count, err
}

// fillBuffer reads until destination is full or the body ends, and returns the bytes read.
func (r *payloadReader) fillBuffer(destination []byte) ([]byte, error) {
	length := 0
	for length < len(destination) && r.err == nil {
		count, _ := r.Read(destination[length:]) // The error stays in r.err.
		length += count
	}
	return destination[:length], r.getFailure()
}

func (r *payloadReader) getFailure() error {
	if r.err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure, not the end of the body.
		return nil
	}
	return r.err
}

// streamHasher computes the digests of the bytes written to it. MD5 is several times slower than
// every other step of an upload, so it runs in a task of its own.
type streamHasher struct {
	computed     machine.Digests
	checksumHash hash.Hash
	// chunk is being filled. chunks carries full ones to the task, and then nil.
	chunk   *buffer.Buffer
	chunks  *sched.Queue[*buffer.Buffer]
	credits *sched.Semaphore
	done    sched.Event
}

// startStreamHasher starts a task, which the caller must end with finishDigests.
func startStreamHasher(runtime sched.Runtime, algorithm checksum.Algorithm) *streamHasher {
	h := &streamHasher{chunks: sched.NewQueue[*buffer.Buffer](runtime), credits: sched.NewSemaphore(runtime, hashChunkCount)}
	h.computed.Checksum.Algorithm = algorithm
	if algorithm != checksum.None {
		h.checksumHash = algorithm.NewHash()
	}
	runtime.Go(h.hashChunks)
	return h
}

func (h *streamHasher) hashChunks() {
	md5Hash := md5.New()
	for {
		chunk, _ := h.chunks.Pop(time.Time{})
		if chunk == nil {
			break
		}
		md5Hash.Write(chunk.Data)
		chunk.Release()
		h.credits.Release(1)
	}
	md5Hash.Sum(h.computed.MD5[:0])
	h.done.Set()
}

func (h *streamHasher) Write(data []byte) (int, error) {
	h.computed.Size += int64(len(data))
	if h.checksumHash != nil {
		h.checksumHash.Write(data)
	}
	for remaining := data; len(remaining) > 0; {
		if h.chunk == nil {
			h.credits.Acquire(1, time.Time{})
			h.chunk = buffer.Get(hashChunkSize)
			h.chunk.Data = h.chunk.Data[:0]
		}
		count := min(len(remaining), hashChunkSize-len(h.chunk.Data))
		h.chunk.Data, remaining = append(h.chunk.Data, remaining[:count]...), remaining[count:]
		if len(h.chunk.Data) == hashChunkSize {
			h.flushChunk()
		}
	}
	return len(data), nil
}

func (h *streamHasher) flushChunk() {
	if h.chunk != nil {
		h.chunks.Push(h.chunk)
		h.chunk = nil
	}
}

func (h *streamHasher) finishDigests(runtime sched.Runtime) machine.Digests {
	h.flushChunk()
	h.chunks.Push(nil)
	h.done.Wait(runtime, time.Time{})
	if h.checksumHash != nil {
		h.computed.Checksum.Digest = h.checksumHash.Sum(nil)
	}
	return h.computed
}

// crcAlgorithms are those whose checksum of a whole object follows from the checksums of its parts.
var crcAlgorithms = [...]checksum.Algorithm{checksum.CRC32, checksum.CRC32C, checksum.CRC64NVME}

// crcReader sets the CRCs of a part when source ends.
type crcReader struct {
	source io.Reader
	stored *machine.Part
	hashes [len(crcAlgorithms)]hash.Hash
}

func newCRCReader(source io.Reader, stored *machine.Part) *crcReader {
	reader := &crcReader{source: source, stored: stored}
	for index, algorithm := range crcAlgorithms {
		reader.hashes[index] = algorithm.NewHash()
	}
	return reader
}

func (r *crcReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	for _, hasher := range r.hashes {
		hasher.Write(destination[:count])
	}
	if errors.Is(err, io.EOF) {
		r.stored.CRCs = make([]checksum.Value, len(crcAlgorithms))
		for index, algorithm := range crcAlgorithms {
			r.stored.CRCs[index] = checksum.Value{Algorithm: algorithm, Digest: r.hashes[index].Sum(nil)}
		}
	}
	return count, err
}
