package storage

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	directIOAlignment = 4096
	// stagingBytes takes a replica of 4 MiB with its block checksums in one write.
	stagingBytes       = 4<<20 + directIOAlignment
	stagingBufferCount = 3
)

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
		// The Go allocator aligns an allocation of this size to a page.
		staging.data = make([]byte, stagingBytes)
	}
	for offset := 0; offset < len(data); offset += stagingBytes {
		length := copy(staging.data, data[offset:])
		paddedLength := (length + directIOAlignment - 1) &^ (directIOAlignment - 1)
		clear(staging.data[length:paddedLength])
		if _, err := file.WriteAt(staging.data[:paddedLength], int64(offset)); err != nil {
			return err
		}
	}
	return nil
}
