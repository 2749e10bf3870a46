package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"ringstore/internal/storage/directio"
)

// More than maxUnreadableBlockCount read errors in one file suggest a failed disk or cable.
const maxUnreadableBlockCount = 256

// tolerantReader reads an unreadable block as zeros, which the checksums then treat like any other damage.
type tolerantReader struct {
	file            io.ReaderAt
	unreadableCount int
}

// isMediumError reports whether a bad sector may be the cause of err.
func isMediumError(err error) bool {
	return err != nil && !isResourceExhausted(err) && !errors.Is(err, ErrOffline) && !errors.Is(err, fs.ErrNotExist) &&
		!errors.Is(err, fs.ErrPermission) && !errors.Is(err, io.EOF) && !errors.Is(err, errInvalidFrame)
}

func (s *tolerantReader) readBlocks(data []byte, offset int64) error {
	if _, err := s.file.ReadAt(data, offset); !isMediumError(err) {
		return err
	}
	for len(data) > 0 {
		block := data[:min(int64(len(data)), directio.BlockBytes-offset%directio.BlockBytes)]
		if _, err := s.file.ReadAt(block, offset); isMediumError(err) {
			s.unreadableCount++
			if s.unreadableCount > maxUnreadableBlockCount {
				return fmt.Errorf("unreadable_block_count=%d exceeds the limit of %d: %w", s.unreadableCount, maxUnreadableBlockCount, err)
			}
			clear(block)
		} else if err != nil {
			return err
		}
		data, offset = data[len(block):], offset+int64(len(block))
	}
	return nil
}

// readAroundBadBlocks repeats a failed read of Open with a tolerantReader, and reports whether a block was unreadable.
// It fails if both ends of the file are unreadable too, because the error may then be that of the whole disk, and may pass.
// For a file of one block, the identity file must be readable instead.
func (e *environment) readAroundBadBlocks(path string, data []byte, offset int64) (hasBadBlocks bool, _ error) {
	file, err := e.openUncached(path, PriorityUrgent)
	if err != nil {
		return false, err
	}
	defer file.Close()
	reader := tolerantReader{file: file}
	if err := reader.readBlocks(data, offset); err != nil || reader.unreadableCount == 0 {
		return false, err
	}
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	if info.Size() <= directio.BlockBytes {
		_, err = e.readFirstBlock(e.paths.getPath(identityName))
	} else if _, err = file.ReadAt(make([]byte, 1), 0); err != nil {
		_, err = file.ReadAt(make([]byte, 1), info.Size()-1)
	}
	if err != nil {
		return false, err
	}
	e.options.Logger.Warn("a file has unreadable blocks", "path", path, "offset", offset, "unreadable_block_count", reader.unreadableCount)
	return true, nil
}

// readDamagedLog is readAt for Open, in which an unreadable block reads as zeros.
func (s *segmentFiles) readDamagedLog(position logPosition, data []byte) error {
	return s.repeatFailedRead(position, data, s.readAt(position, data, PriorityUrgent))
}

// repeatFailedRead returns err, the result of a read of data at position, unless a bad sector may have caused it.
func (s *segmentFiles) repeatFailedRead(position logPosition, data []byte, err error) error {
	if isMediumError(err) {
		_, err = s.readAroundBadBlocks(s.paths.getFilePath(fileName{id: position.segmentID}), data, position.offset)
	}
	if errors.Is(err, io.EOF) {
		return errInvalidFrame
	}
	return err
}

// overwriteBadBlock precedes an append or a truncation at position, for which the kernel reads the start of that block.
// A disk remaps a bad sector when it is written as a whole. Only recovery calls it.
func (s *segmentFiles) overwriteBadBlock(position logPosition) error {
	start, first := position.add(-position.offset%directio.BlockBytes), make([]byte, 1)
	if start == position || !isMediumError(s.readFile(start, first, PriorityUrgent)) {
		return nil
	}
	if isBad, err := s.readAroundBadBlocks(s.paths.getFilePath(fileName{id: start.segmentID}), first, start.offset); !isBad {
		return err
	}
	return s.writeChunks([]pendingChunk{{position: start, data: make([]byte, directio.BlockBytes)}}, false)
}
