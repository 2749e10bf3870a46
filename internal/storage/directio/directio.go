// Package directio reads and writes files without the page cache, or without blocking a thread, where Linux permits that.
package directio

import (
	"errors"
	"net"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// BlockBytes is the alignment of direct I/O, and the most that a torn write is assumed to damage around itself.
	BlockBytes = 4096
	// StagingBytes takes four fragments of 1 MiB with their block checksums in one write.
	StagingBytes       = 4<<20 + 4*BlockBytes
	stagingBufferCount = 3
)

// ErrNotWritten means that an AsyncWriter has not written all bytes or begun its sync, and that a blocking call should follow.
var ErrNotWritten = errors.New("asynchronous write was refused or short")

func RoundUpToBlock(size int64) int64 { return (size + BlockBytes - 1) &^ (BlockBytes - 1) }

// AlignToBlock returns the part of memory that starts at a multiple of BlockBytes.
func AlignToBlock(memory []byte) []byte {
	return memory[-reflect.ValueOf(&memory[0]).Pointer()%BlockBytes:]
}

// AllocateBlocks returns size zero bytes that are aligned for direct I/O.
func AllocateBlocks(size int64) []byte { return AlignToBlock(make([]byte, size+BlockBytes))[:size] }

// stagingBuffer has no data until its first use. data is valid only while the stagingBuffer is reachable.
type stagingBuffer struct{ data []byte }

// Writer bypasses the page cache, which costs several times more CPU (journal/storage/storage-log.md).
//
// It copies the bytes to physically contiguous memory, so that a write is a few large disk requests. The
// buffers also bound the writes that the kernel queues ahead of the log's syncs, and serve the others in
// arrival order (journal/performance/large-object-transfers.md).
type Writer struct {
	idleBuffers   chan *stagingBuffer
	maxWriteBytes int
}

// NewWriter returns a Writer whose system calls have at most maxWriteBytes, which is aligned and at most StagingBytes.
func NewWriter(maxWriteBytes int) Writer {
	w := Writer{make(chan *stagingBuffer, stagingBufferCount), maxWriteBytes}
	for range stagingBufferCount {
		w.idleBuffers <- new(stagingBuffer)
	}
	return w
}

// WriteBlocks writes the concatenation of pieces at the aligned offset, and pads it with zeros to a whole block.
func (w Writer) WriteBlocks(file vfs.File, offset int64, pieces ...[]byte) error {
	staging := <-w.idleBuffers
	defer func() { w.idleBuffers <- staging }()
	if staging.data == nil && !staging.mapHugePages() {
		staging.data = AllocateBlocks(StagingBytes)
	}
	for source := net.Buffers(slices.Clone(pieces)); ; offset += int64(w.maxWriteBytes) {
		length, _ := source.Read(staging.data[:w.maxWriteBytes]) // Its only error is io.EOF.
		if length == 0 {
			return nil
		}
		paddedLength := RoundUpToBlock(int64(length))
		clear(staging.data[length:paddedLength])
		if _, err := file.WriteAt(staging.data[:paddedLength], offset); err != nil {
			return err
		}
	}
}

// CacheState is the result of ReadCached.
type CacheState uint8

const (
	// CacheUnusable means that the kernel or the filesystem refuses the read.
	CacheUnusable CacheState = iota
	// CacheMiss means that a page is absent, and CachePending that its read may be in progress.
	CacheMiss
	CachePending
	// CacheHit means that ReadCached has filled its data.
	CacheHit
)
