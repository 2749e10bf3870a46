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
)

const (
	// MD5 lags the reader of a streamed body by at most hashChunkCount chunks of hashChunkSize bytes.
	hashChunkSize  = 256 << 10
	hashChunkCount = 8
)

// digests describes the bytes of a body.
type digests struct {
	size     int64
	md5      [md5.Size]byte
	checksum checksum.Value
}

func computeDigests(data []byte, algorithm checksum.Algorithm) digests {
	computed := digests{size: int64(len(data)), md5: md5.Sum(data)}
	if algorithm != checksum.None {
		hasher := algorithm.NewHash()
		hasher.Write(data)
		computed.checksum = checksum.Value{Algorithm: algorithm, Digest: hasher.Sum(nil)}
	}
	return computed
}

// verifyDigests is called after the reader has returned io.EOF.
func (p *Payload) verifyDigests(computed *digests) (err error) {
	if p.MD5 != nil && !bytes.Equal(p.MD5, computed.md5[:]) {
		return newError(CodeBadDigest, "content_md5=%x differs from the MD5 of the body, %x", p.MD5, computed.md5)
	}
	expected := p.Checksum.Digest
	if p.GetTrailerDigest != nil {
		if expected, err = p.GetTrailerDigest(); err != nil {
			return err
		}
	}
	if (expected != nil || p.GetTrailerDigest != nil) && !bytes.Equal(expected, computed.checksum.Digest) {
		return newError(CodeBadDigest, "the %v checksum=%v differs from that of the body, %v",
			p.Checksum.Algorithm, checksum.Value{Digest: expected}, computed.checksum)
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
		err = newError(CodeEntityTooLarge, "the body exceeds %d bytes", int64(MaxPutSize))
	case r.expectedSize != UnknownSize && r.readSize > r.expectedSize:
		err = newError(CodeIncompleteBody, "the body is longer than its declared size=%d", r.expectedSize)
	case errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) && r.readSize < r.expectedSize:
		err = newError(CodeIncompleteBody, "the body ends early, after %d bytes", r.readSize)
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
	computed     digests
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
	h.computed.checksum.Algorithm = algorithm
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
	md5Hash.Sum(h.computed.md5[:0])
	h.done.Set()
}

func (h *streamHasher) Write(data []byte) (int, error) {
	h.computed.size += int64(len(data))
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

func (h *streamHasher) finishDigests(runtime sched.Runtime) digests {
	h.flushChunk()
	h.chunks.Push(nil)
	h.done.Wait(runtime, time.Time{})
	if h.checksumHash != nil {
		h.computed.checksum.Digest = h.checksumHash.Sum(nil)
	}
	return h.computed
}
