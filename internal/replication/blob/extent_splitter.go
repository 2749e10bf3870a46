package blob

import (
	"bytes"
	"fmt"
	"io"
	"math"

	"ringstore/internal/base/buffer"
	"ringstore/internal/transport/rpc"
)

// UnknownSize makes UploadStream read to io.EOF.
const UnknownSize = math.MaxUint64

// extentSplitter cuts a stream into extents. The layout of an extent depends on its size, so a stream
// of unknown size passes through a staging buffer.
type extentSplitter struct {
	reader        io.Reader
	remainingSize uint64
	maxExtentSize int
	// staging holds the current extent and the first byte of the next one.
	staging *buffer.Buffer

	// contents yields the extentSize bytes of the current extent.
	contents   io.Reader
	extentSize int
	isLast     bool
}

// advanceExtent requires that the previous extent has been read and was not the last.
func (s *extentSplitter) advanceExtent() error {
	if s.remainingSize != UnknownSize {
		s.contents, s.extentSize = s.reader, int(min(s.remainingSize, uint64(s.maxExtentSize)))
		s.remainingSize -= uint64(s.extentSize)
		s.isLast = s.remainingSize == 0
		return nil
	}
	stagedSize := 0
	if s.staging == nil {
		s.staging = buffer.Get(s.maxExtentSize + 1)
	} else {
		stagedSize = copy(s.staging.Data, s.staging.Data[s.maxExtentSize:])
	}
	for stagedSize <= s.maxExtentSize && !s.isLast {
		size, err := s.reader.Read(s.staging.Data[stagedSize:])
		if err != nil && err != io.EOF {
			return fmt.Errorf("read contents of unknown size: %w", err)
		}
		stagedSize += size
		s.isLast = err == io.EOF && stagedSize <= s.maxExtentSize
	}
	s.extentSize = min(stagedSize, s.maxExtentSize)
	s.contents = bytes.NewReader(s.staging.Data[:s.extentSize])
	return nil
}

func (s *extentSplitter) checkEndOfStream() error {
	var excess [1]byte
	switch _, err := io.ReadFull(s.contents, excess[:]); err {
	case io.EOF:
		return nil
	case nil:
		return rpc.Errorf(rpc.CodeInvalid, "contents are longer than their declared size")
	default:
		return fmt.Errorf("read the end of the contents: %w", err)
	}
}

func (s *extentSplitter) release() { s.staging.Release() }
