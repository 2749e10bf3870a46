package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/buffer"
	"ringstore/internal/storage/directio"
)

const (
	// A chunk is one write. The kernel's cost for each byte falls with its size, because it allocates larger folios.
	pendingChunkBytes    = 1 << 20
	minPendingChunkBytes = 64 << 10
	// A frame from minRetainedFrameBytes is a chunk of its own, and is not copied.
	minRetainedFrameBytes = 256 << 10
)

// logMark is an end of the log, with the ring offset after the last record before it.
type logMark struct {
	position logPosition
	walHead  int64
}

// pendingChunk holds consecutive whole frames of one segment.
type pendingChunk struct {
	position logPosition
	// data is a part of memory.
	data   []byte
	memory *buffer.Buffer
}

func (c *pendingChunk) getEnd() logPosition { return c.position.add(int64(len(c.data))) }

// segmentFiles reads and writes the bytes of the log. A frame that is durable in the write-ahead log is
// pending: it stays in memory, where reads find it, until writePending has synced it to its segment.
type segmentFiles struct {
	*environment
	space   *spaceAccount
	handles *handleCache

	mutex sync.RWMutex
	// chunks is in log order. The first frozenCount of them take no more frames.
	chunks      []pendingChunk
	frozenCount int
	end         logMark

	// writeMutex serializes writePending and guards the open segment.
	writeMutex sync.Mutex
	file       vfs.File
	fileID     uint64
	// syncer is nil before the first segment is opened, and if the file or the kernel does not support an asyncWriter.
	syncer *directio.AsyncWriter
}

// addPending adds the frame at position, which follows all pending ones. It copies a small frame, and one without memory.
func (s *segmentFiles) addPending(position logPosition, frame []byte, memory *buffer.Buffer, end logMark) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.end = end
	s.space.pendingBytes.Add(int64(len(frame)))
	if memory != nil && len(frame) >= minRetainedFrameBytes {
		memory.Retain()
		s.chunks = append(s.chunks, pendingChunk{position: position, data: slices.Clip(frame), memory: memory})
		return
	}
	last := len(s.chunks) - 1
	if last < s.frozenCount || s.chunks[last].getEnd() != position || len(frame) > cap(s.chunks[last].data)-len(s.chunks[last].data) {
		// The chunks double, so that a device with few writes holds little memory.
		memory = buffer.Get(max(len(frame), int(min(s.space.pendingBytes.Load(), pendingChunkBytes)), minPendingChunkBytes))
		s.chunks = append(s.chunks, pendingChunk{position: position, data: memory.Data[:0], memory: memory})
		last++
	}
	s.chunks[last].data = append(s.chunks[last].data, frame...)
}

func (s *segmentFiles) setEnd(end logMark) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.end = end
}

func (s *segmentFiles) getEnd() logMark {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.end
}

// acquirePending returns the pending bytes from position to the end of their chunk, and the memory that
// the caller must release. It returns nil if the segment's file has position.
func (s *segmentFiles) acquirePending(position logPosition) ([]byte, *buffer.Buffer) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for i := range s.chunks {
		if chunk := &s.chunks[i]; position.compare(chunk.position) < 0 {
			break
		} else if position.compare(chunk.getEnd()) < 0 {
			chunk.memory.Retain()
			return chunk.data[position.offset-chunk.position.offset:], chunk.memory
		}
	}
	return nil, nil
}

// dropPendingFrom forgets the frames from end on. Only recovery calls it.
func (s *segmentFiles) dropPendingFrom(end logPosition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chunks = slices.DeleteFunc(s.chunks, func(chunk pendingChunk) bool {
		isDropped := chunk.position.compare(end) >= 0
		if isDropped {
			s.space.pendingBytes.Add(-int64(len(chunk.data)))
		}
		return isDropped
	})
}

// writePending syncs the pending frames to their segments, and then frame, which may be empty. It returns the
// end of the pending frames. Without space it waits until the device stops. Any other error takes the device offline.
func (s *segmentFiles) writePending(frame pendingChunk) (logMark, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.life.getFailure() != nil {
		return logMark{}, ErrOffline
	}
	s.mutex.Lock()
	chunks, end := slices.Clone(s.chunks), s.end
	s.frozenCount = len(chunks)
	s.mutex.Unlock()

	written := chunks
	if len(frame.data) > 0 {
		written = append(written, frame)
	}
	if err := s.writeChunks(written, len(frame.data) == 0); isResourceExhausted(err) {
		return logMark{}, err
	} else if err != nil {
		// The failure is recorded before another caller's sync can succeed without having written anything.
		return logMark{}, s.life.fail(fmt.Errorf("write segment: %w", err))
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chunks, s.frozenCount = slices.Delete(s.chunks, 0, len(chunks)), 0
	for _, chunk := range chunks {
		s.space.pendingBytes.Add(-int64(len(chunk.data)))
		chunk.memory.Release()
	}
	return end, nil
}

func (s *segmentFiles) writeChunks(chunks []pendingChunk, isBackground bool) error {
	for i, chunk := range chunks {
		segmentID := chunk.position.segmentID
		err := s.space.retryWithReserve(func() error {
			if err := s.openSegment(segmentID); err != nil {
				return err
			}
			_, err := s.file.WriteAt(chunk.data, chunk.position.offset)
			return err
		})
		if err == nil && (i+1 == len(chunks) || chunks[i+1].position.segmentID != segmentID) {
			err = wrapSyncError(s.syncSegment(isBackground), s.paths.getFilePath(fileName{id: segmentID}))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// syncSegment blocks its thread if a commit waits for it, because an asynchronous sync takes about 0.2 ms longer.
func (s *segmentFiles) syncSegment(isBackground bool) error {
	if isBackground {
		syncer, file := s.syncer, s.file
		err := s.watchdog.runWrite(s.options.Directory, func() error { return syncer.SyncData(file) })
		if !errors.Is(err, directio.ErrNotWritten) {
			return err
		}
	}
	return s.file.SyncData()
}

// openSegment durably creates the segment if it is missing.
func (s *segmentFiles) openSegment(segmentID uint64) error {
	if s.file != nil && s.fileID == segmentID {
		return nil
	}
	if err := s.closeSegment(); err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(s.paths.getFilePath(fileName{id: segmentID}), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := s.paths.syncDirectory(s.paths.getPath(logDirectoryName)); err != nil {
		return errors.Join(err, file.Close())
	}
	s.file, s.fileID = file, segmentID
	if s.syncer == nil && file.Fd() != vfs.InvalidFd {
		s.syncer = directio.NewAsyncWriter()
	}
	return nil
}

func (s *segmentFiles) close() error {
	s.watchdog.closeWriter(s.syncer)
	s.syncer = nil
	return s.closeSegment()
}

func (s *segmentFiles) closeSegment() error {
	file := s.file
	s.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// truncateSegment durably sets the size of a segment's file. Only recovery calls it.
func (s *segmentFiles) truncateSegment(end logPosition) error {
	if err := s.openSegment(end.segmentID); err != nil {
		return err
	}
	if err := s.space.retryWithReserve(func() error { return truncateFile(s.file, end.offset) }); err != nil {
		return err
	}
	return wrapSyncError(s.file.Sync(), s.paths.getFilePath(fileName{id: end.segmentID}))
}

// readAt returns errInvalidFrame if data extends past the segment's file or past one pending chunk.
func (s *segmentFiles) readAt(position logPosition, data []byte, priority Priority) error {
	pending, memory := s.acquirePending(position)
	if memory == nil {
		return s.readFile(position, data, priority)
	}
	defer memory.Release()
	if copy(data, pending) < len(data) {
		return errInvalidFrame
	}
	return nil
}

// readFile is readAt without the pending frames.
func (s *segmentFiles) readFile(position logPosition, data []byte, priority Priority) error {
	handle, err := s.handles.acquire(fileName{id: position.segmentID})
	if err != nil {
		return err
	}
	defer handle.release()
	if err = handle.readAt(data, position.offset, priority); errors.Is(err, io.EOF) {
		return errInvalidFrame
	}
	return err
}

// readFrameHeader returns errInvalidFrame for an unreadable block. Only recovery calls it.
func (s *segmentFiles) readFrameHeader(position logPosition) (frameHeader, error) {
	encoded := make([]byte, frameHeaderBytes)
	if err := s.readDamagedLog(position, encoded); err != nil {
		return frameHeader{}, err
	}
	return decodeFrameHeader(encoded, s.salt, position)
}
