package storage

import (
	"cmp"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/buffer"
	"ringstore/internal/storage/directio"
)

// uncachedFile is a file whose ReadAt bypasses the page cache.
type uncachedFile struct {
	vfs.File
	disk     *ioScheduler
	priority Priority
}

func (e *environment) openUncached(path string, priority Priority) (*uncachedFile, error) {
	file, err := e.fs.Open(path)
	if err != nil {
		return nil, err
	}
	if !directio.Enable(file) {
		directio.EvictCachedPages(file)
	}
	return &uncachedFile{File: file, disk: &e.disk, priority: priority}, nil
}

// ReadAt reads the whole blocks around data, as O_DIRECT requires.
func (f *uncachedFile) ReadAt(data []byte, offset int64) (int, error) {
	skippedBytes := int(offset % directio.BlockBytes)
	length := int(directio.RoundUpToBlock(int64(skippedBytes + len(data))))
	memory := buffer.Get(length + directio.BlockBytes)
	defer memory.Release()
	blocks := directio.AlignToBlock(memory.Data)[:length]
	defer f.disk.endOperation(f.disk.beginOperation(f.priority, length))
	readBytes, err := f.File.ReadAt(blocks, offset-int64(skippedBytes))
	if copiedBytes := copy(data, blocks[min(skippedBytes, readBytes):readBytes]); copiedBytes < len(data) {
		return copiedBytes, cmp.Or(err, io.EOF)
	}
	// The file may end within the last block.
	return len(data), nil
}
