package storage

import (
	"errors"
	"reflect"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockBytes is the alignment of direct I/O, and the most that a torn write is assumed to damage around itself.
	blockBytes = 4096
	// stagingBytes takes a replica of 4 MiB with its block checksums in one write.
	stagingBytes       = 4<<20 + blockBytes
	stagingBufferCount = 3
)

// errNotWritten means that an asyncWriter has not written all bytes or begun its sync, and that a blocking call should follow.
var errNotWritten = errors.New("asynchronous write was refused or short")

func roundUpToBlock(size int64) int64 { return (size + blockBytes - 1) &^ (blockBytes - 1) }

// alignToBlock returns the part of memory that starts at a multiple of blockBytes.
func alignToBlock(memory []byte) []byte {
	return memory[-reflect.ValueOf(&memory[0]).Pointer()%blockBytes:]
}

// allocateBlocks returns size zero bytes that are aligned for direct I/O.
func allocateBlocks(size int64) []byte { return alignToBlock(make([]byte, size+blockBytes))[:size] }

// stagingBuffer has no data until its first use. data is valid only while the stagingBuffer is reachable.
type stagingBuffer struct{ data []byte }

// directWriter bypasses the page cache, which costs several times more CPU (journal/storage-log.md).
//
// It copies the bytes to physically contiguous memory, so that a write is a few large disk requests. The
// buffers also bound the writes that the kernel queues ahead of the log's syncs, and serve the others in
// arrival order (journal/large-object-transfers.md).
type directWriter struct{ idleBuffers chan *stagingBuffer }

func newDirectWriter() directWriter {
	w := directWriter{make(chan *stagingBuffer, stagingBufferCount)}
	for range stagingBufferCount {
		w.idleBuffers <- new(stagingBuffer)
	}
	return w
}

// writeFile pads the file with zeros to a whole block.
func (w directWriter) writeFile(file vfs.File, data []byte) error {
	enableDirectIO(file)
	staging := <-w.idleBuffers
	defer func() { w.idleBuffers <- staging }()
	if staging.data == nil && !staging.mapHugePages() {
		staging.data = allocateBlocks(stagingBytes)
	}
	for offset := 0; offset < len(data); offset += stagingBytes {
		length := copy(staging.data, data[offset:])
		paddedLength := roundUpToBlock(int64(length))
		clear(staging.data[length:paddedLength])
		if _, err := file.WriteAt(staging.data[:paddedLength], int64(offset)); err != nil {
			return err
		}
	}
	return nil
}
