package http1

import (
	"bytes"
	"sync/atomic"
)

// inputQueue holds input that has been read from the kernel before the parser needs it.
type inputQueue struct {
	chunks []inputChunk
	// totalBytes counts the bytes in all queues of a Server.
	totalBytes *atomic.Int64
}

// inputChunk is the result of one read, with its socket.timestamp.
type inputChunk struct {
	data      []byte
	timestamp int64
}

// addChunk copies data.
func (q *inputQueue) addChunk(data []byte, timestamp int64) {
	if len(data) > 0 {
		q.chunks = append(q.chunks, inputChunk{bytes.Clone(data), timestamp})
		q.totalBytes.Add(int64(len(data)))
	}
}

// readChunk consumes from the first chunk, which must exist.
func (q *inputQueue) readChunk(destination []byte) (byteCount int, timestamp int64) {
	chunk := &q.chunks[0]
	byteCount, timestamp = copy(destination, chunk.data), chunk.timestamp
	chunk.data = chunk.data[byteCount:]
	q.totalBytes.Add(-int64(byteCount))
	if len(chunk.data) == 0 {
		*chunk, q.chunks = inputChunk{}, q.chunks[1:]
	}
	return byteCount, timestamp
}

func (q *inputQueue) discardChunks() {
	for _, chunk := range q.chunks {
		q.totalBytes.Add(-int64(len(chunk.data)))
	}
	q.chunks = nil
}
