package controlapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"ringstore/internal/base/atomicfile"
	"ringstore/internal/base/storageerr"
	"ringstore/internal/cluster/catalog"
)

const (
	catalogFileName    = "catalog.log"
	catalogFileVersion = 2
	frameHeaderSize    = 8
	minRewriteSize     = 1 << 20
	// headroomSize is allocated behind the file, so that a node can follow the catalog on a full filesystem.
	headroomSize = 512 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// syncFile is replaced in tests.
var syncFile = (*os.File).Sync

// catalogFile persists a node's Map. It holds a version byte, its complement, and then frames of the form
// length(4) crc32c(4) body: a snapshot followed by consecutive deltas.
type catalogFile struct {
	directory string
	// pinnedDirectory is nil until directory has existed.
	pinnedDirectory fs.FileInfo
	// file is nil unless it is known to end with the frame of the published revision.
	file *os.File
	// appendBudget is the number of bytes that may be appended before the file is rewritten.
	appendBudget int
	// intactSize is the end of the frame of the published revision, or 0 if that is unknown.
	intactSize int
}

func appendFrameHeader(buffer, body []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(body)))
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(body, castagnoliTable))
}

// checkDirectory fails while the path leads to another directory than it first did.
func (f *catalogFile) checkDirectory() error {
	if f.pinnedDirectory == nil {
		f.pinnedDirectory, _ = os.Stat(f.directory) // The first save creates a missing directory, or fails.
	}
	return atomicfile.CheckSameDirectory(f.directory, f.pinnedDirectory)
}

// load returns the Map of the intact frames. The controllers supply what a torn or corrupt tail held.
func (f *catalogFile) load() (*catalog.Map, error) {
	if err := f.checkDirectory(); err != nil {
		return nil, err
	}
	path := filepath.Join(f.directory, catalogFileName)
	m := catalog.NewMap()
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		return m, nil
	}
	if err != nil {
		return nil, fmt.Errorf("load the catalog: %w", err)
	}
	fileSize, isFormat1 := len(data), data[0] == 1
	switch {
	case isFormat1:
		// Format 1 lacks the complement. The next save rewrites the file.
		data = data[1:]
	case len(data) < 2 || data[0] != ^data[1]:
		return m, nil
	case data[0] != catalogFileVersion:
		return nil, fmt.Errorf("load path=%s: unsupported version=%d", path, data[0])
	default:
		data = data[2:]
	}
	for len(data) > frameHeaderSize {
		end := frameHeaderSize + int(binary.LittleEndian.Uint32(data))
		if end == frameHeaderSize || end > len(data) ||
			crc32.Checksum(data[frameHeaderSize:end], castagnoliTable) != binary.LittleEndian.Uint32(data[4:]) {
			break
		}
		if m.Revision == 0 {
			m, err = catalog.DecodeSnapshot(data[frameHeaderSize:end])
		} else {
			m, _, err = applyEncodedDelta(m, data[frameHeaderSize:end])
		}
		if err != nil {
			return nil, fmt.Errorf("load path=%s: %w", path, err)
		}
		data = data[end:]
		if !isFormat1 {
			f.intactSize = fileSize - len(data)
		}
	}
	return m, nil
}

// save makes m durable. deltas lead from the previously saved Map to m, or are empty.
func (f *catalogFile) save(m *catalog.Map, deltas [][]byte) error {
	if err := f.checkDirectory(); err != nil {
		f.close()
		return err
	}
	var frames []byte
	for _, delta := range deltas {
		frames = append(appendFrameHeader(frames, delta), delta...)
	}
	var err error
	f.appendBudget -= len(frames)
	if f.file == nil || len(frames) == 0 || f.appendBudget < 0 {
		err = f.rewrite(m, atomicfile.Replace)
		if storageerr.IsOutOfSpace(err) && len(frames) > 0 && f.intactSize > 0 {
			err = f.resumeFile(frames)
		}
	} else {
		err = f.appendFrames(frames)
	}
	if storageerr.IsOutOfSpace(err) {
		err = f.rewrite(m, replaceWithSpare)
	}
	if checkErr := f.checkDirectory(); checkErr != nil {
		f.intactSize, err = 0, checkErr
	}
	if err != nil {
		f.close()
		return fmt.Errorf("persist catalog revision=%d: %w", m.Revision, err)
	}
	return nil
}

func (f *catalogFile) appendFrames(frames []byte) error {
	if _, err := f.file.Write(frames); err != nil {
		return err
	}
	if err := syncFile(f.file); err != nil {
		return err
	}
	f.setIntactSize(f.intactSize + len(frames))
	return nil
}

// setIntactSize also extends the headroom. Without that, appends fail only while the filesystem is full.
func (f *catalogFile) setIntactSize(size int) {
	const stepSize = headroomSize / 8
	if f.intactSize == 0 || size/stepSize != f.intactSize/stepSize {
		f.preallocateFile(catalogFileName, size+headroomSize)
		f.preallocateFile(spareFileName, getSpareSize(size))
	}
	f.intactSize = size
}

// resumeFile appends frames to the existing file. It writes the intact part again, because a failed
// sync leaves pages readable that are not durable.
func (f *catalogFile) resumeFile(frames []byte) (err error) {
	f.close()
	if f.file, err = os.OpenFile(filepath.Join(f.directory, catalogFileName), os.O_RDWR, 0); err != nil {
		return err
	}
	data := make([]byte, f.intactSize)
	if _, err := f.file.ReadAt(data, 0); err != nil {
		return err
	}
	if _, err := f.file.Write(data); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(f.directory, syncFile); err != nil {
		return err
	}
	f.appendBudget = headroomSize
	return f.appendFrames(frames)
}

// preserveCopy gives the file, which holds revision, a second name. The next rewrite makes that name durable.
func (f *catalogFile) preserveCopy(revision catalog.Revision) error {
	if err := f.checkDirectory(); err != nil {
		return err
	}
	path := filepath.Join(f.directory, catalogFileName)
	err := os.Link(path, fmt.Sprintf("%s.revision-%d", path, revision))
	if err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("preserve catalog revision=%d: %w", revision, err)
	}
	return nil
}

// rewrite replaces the file with a snapshot of m.
func (f *catalogFile) rewrite(m *catalog.Map, replaceFile replaceFunc) (err error) {
	f.close()
	if err := os.MkdirAll(f.directory, 0o700); err != nil {
		return err
	}
	body := m.Snapshot().Append(nil)
	header := appendFrameHeader([]byte{catalogFileVersion, ^byte(catalogFileVersion)}, body)
	size := len(header) + len(body)
	f.file, err = replaceFile(filepath.Join(f.directory, catalogFileName), syncFile, func(file *os.File) error {
		_, err := (&net.Buffers{header, body}).WriteTo(file)
		return err
	})
	if err != nil {
		return err
	}
	f.intactSize, f.appendBudget = 0, max(minRewriteSize, size)
	if err := atomicfile.SyncDirectory(f.directory, syncFile); err != nil {
		return err
	}
	f.setIntactSize(size)
	return nil
}

func (f *catalogFile) close() {
	if f.file != nil {
		// Every successful write was synced, so a failure to close loses nothing.
		_ = f.file.Close()
		f.file = nil
	}
}
