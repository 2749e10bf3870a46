package raftstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/atomicfile"
	"ringstore/internal/base/sched"
	"ringstore/internal/base/storageerr"

	"github.com/hashicorp/raft"
)

// The file is a header and frames. All integers are little-endian.
//
//	header = committed_size(8) crc32c(4)
//	frame  = body_size(4) crc32c(4) body
//	body   = entryFrame index(8) term(8) type(1) data | valueFrame key_size(1) key value
//
// The checksum of a frame starts from its offset. An append syncs its frames and then the header, which lies within
// one sector. So a crash tears only bytes beyond committed_size, and any mismatch before it is corruption.
const (
	logHeaderSize   = 12
	frameHeaderSize = 8
	entryHeaderSize = 18

	entryFrame = 1
	valueFrame = 2
)

const outOfSpaceRetryDelay = 100 * time.Millisecond

// ErrLostDisk means that the data directory must not be used, although it may be readable.
var ErrLostDisk = errors.New("the controller's state is unusable")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// logFile implements raft.LogStore and raft.StableStore with a checksum over every byte.
type logFile struct {
	path string
	// pinnedDirectory, unless it is nil, is the directory that must hold path.
	pinnedDirectory os.FileInfo
	// syncFile is replaced in tests.
	syncFile   func(*os.File) error
	startWrite func() (finishWrite func())

	// writeMutex orders changes, and precedes mutex.
	writeMutex sched.SlowMutex
	// mutex guards the fields below. Only a holder of writeMutex changes logContents.
	mutex sync.RWMutex
	logContents
	// pendingCounters holds the values that the next append stores.
	pendingCounters map[string]uint64
	// corruption is the first mismatch that a read has found.
	corruption error
}

type logContents struct {
	file *os.File
	size int64
	// offsets holds the frame of each entry by index. An installed snapshot leaves a gap.
	offsets               map[uint64]int64
	firstIndex, lastIndex uint64
	values                map[string][]byte
}

func newLogFile(path string) *logFile {
	return &logFile{
		path: path, syncFile: (*os.File).Sync, startWrite: func() func() { return func() {} }, pendingCounters: map[string]uint64{},
	}
}

// CheckDirectory fails if the path of the data directory leads to another directory than at the start.
func (l *logFile) CheckDirectory() error {
	return atomicfile.CheckSameDirectory(filepath.Dir(l.path), l.pinnedDirectory)
}

func encodeEntry(entry *raft.Log) []byte {
	body := append(make([]byte, 0, entryHeaderSize+len(entry.Data)), entryFrame)
	body = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(body, entry.Index), entry.Term)
	return append(append(body, byte(entry.Type)), entry.Data...)
}

func encodeValue(key string, value []byte) []byte {
	return slices.Concat([]byte{valueFrame, byte(len(key))}, []byte(key), value)
}

func encodeCounter(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func appendFrame(frames []byte, offset int64, body []byte) []byte {
	frames = binary.LittleEndian.AppendUint32(frames, uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(frames, crc32.Update(uint32(offset), castagnoliTable, body)), body...)
}

// indexFrame adds the frame at the end of the file.
func (c *logContents) indexFrame(body []byte) {
	if body[0] == entryFrame {
		index := binary.LittleEndian.Uint64(body[1:])
		if len(c.offsets) == 0 || index < c.firstIndex {
			c.firstIndex = index
		}
		c.offsets[index], c.lastIndex = c.size, max(c.lastIndex, index)
	} else {
		keyEnd := 2 + int(body[1])
		c.values[string(body[2:keyEnd])] = body[keyEnd:]
	}
	c.size += int64(frameHeaderSize + len(body))
}

func makeLogContents(file *os.File) logContents {
	return logContents{file: file, size: logHeaderSize, offsets: map[uint64]int64{}, values: map[string][]byte{}}
}

func (c *logContents) readAt(offset, size, limit int64) ([]byte, error) {
	if offset+size > limit {
		return nil, fmt.Errorf("%w: path=%q has size=%d at offset=%d, beyond committed_size=%d",
			ErrLostDisk, c.file.Name(), size, offset, limit)
	}
	data := make([]byte, size)
	_, err := c.file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: path=%q ends before offset=%d", ErrLostDisk, c.file.Name(), offset+size)
	}
	return data, err
}

func (c *logContents) readFrame(offset, limit int64) ([]byte, error) {
	header, err := c.readAt(offset, frameHeaderSize, limit)
	if err != nil {
		return nil, err
	}
	body, err := c.readAt(offset+frameHeaderSize, int64(binary.LittleEndian.Uint32(header)), limit)
	if err == nil && (len(body) == 0 || crc32.Update(uint32(offset), castagnoliTable, body) != binary.LittleEndian.Uint32(header[4:])) {
		err = fmt.Errorf("%w: path=%q has a checksum mismatch at offset=%d", ErrLostDisk, c.file.Name(), offset)
	}
	return body, err
}

// load verifies and indexes the whole file.
func (l *logFile) load() error {
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	l.logContents = makeLogContents(file)
	header, err := l.readAt(0, logHeaderSize, logHeaderSize)
	if err != nil {
		return err
	}
	if crc32.Checksum(header[:8], castagnoliTable) != binary.LittleEndian.Uint32(header[8:]) {
		return fmt.Errorf("%w: path=%q has a checksum mismatch in its header", ErrLostDisk, l.path)
	}
	for committedSize := int64(binary.LittleEndian.Uint64(header)); l.size < committedSize; {
		body, err := l.readFrame(l.size, committedSize)
		if err != nil {
			return err
		}
		l.indexFrame(body)
	}
	// The previous process may have ended between the write of the header and its sync.
	return l.syncFile(file)
}

func (l *logFile) commitSize(file *os.File, size int64) error {
	if err := writeCommittedSize(file, size); err != nil {
		return err
	}
	return l.syncFile(file)
}

func writeCommittedSize(file *os.File, size int64) error {
	header := binary.LittleEndian.AppendUint64(nil, uint64(size))
	_, err := file.WriteAt(binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable)), 0)
	return err
}

// commitFrames may be repeated after a failed sync, because it writes every changed byte again.
func (l *logFile) commitFrames(frames []byte) error {
	if _, err := l.file.WriteAt(frames, l.size); err != nil {
		return err
	}
	if err := l.syncFile(l.file); err != nil {
		return err
	}
	return l.commitSize(l.file, l.size+int64(len(frames)))
}

func (l *logFile) appendFrames(bodies ...[]byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	bodies = append(l.encodePendingCounters(), bodies...)
	if len(bodies) == 0 {
		return nil
	}
	defer l.startWrite()()
	var frames []byte
	for _, body := range bodies {
		frames = appendFrame(frames, l.size+int64(len(frames)), body)
	}
	// Raft panics if it cannot store a term, so a full filesystem is treated as a disk that hangs.
	err := l.commitFrames(frames)
	for storageerr.IsOutOfSpace(err) {
		time.Sleep(outOfSpaceRetryDelay)
		err = l.commitFrames(frames)
	}
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, body := range bodies {
		l.indexFrame(body)
	}
	return nil
}

// replaceContents syncs a new file with values and entries, renames it, then syncs the directory. The caller holds
// writeMutex, or is the only user of l.
func (l *logFile) replaceContents(values map[string][]byte, entries iter.Seq2[*raft.Log, error]) error {
	defer l.startWrite()()
	if err := l.CheckDirectory(); err != nil {
		return err
	}
	var contents logContents
	file, err := atomicfile.Replace(l.path, l.syncFile, func(file *os.File) error {
		contents = makeLogContents(file)
		if err := contents.writeFrames(values, entries); err != nil {
			return err
		}
		return writeCommittedSize(file, contents.size)
	})
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.close()
	l.logContents = contents
	l.mutex.Unlock()
	if err := cmp.Or(atomicfile.SyncDirectory(filepath.Dir(l.path), l.syncFile), l.CheckDirectory()); err != nil {
		// A later append would be acknowledged in a file that a power loss may unlink, or a mount may hide.
		return errors.Join(err, file.Close())
	}
	return nil
}

func (c *logContents) writeFrames(values map[string][]byte, entries iter.Seq2[*raft.Log, error]) error {
	writeFrame := func(body []byte) error {
		_, err := c.file.WriteAt(appendFrame(nil, c.size, body), c.size)
		c.indexFrame(body)
		return err
	}
	for key, value := range values {
		if err := writeFrame(encodeValue(key, value)); err != nil {
			return err
		}
	}
	for entry, err := range entries {
		if err == nil {
			err = writeFrame(encodeEntry(entry))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readEntries iterates over those of indexes that store has.
func readEntries(store raft.LogStore, indexes iter.Seq[uint64]) iter.Seq2[*raft.Log, error] {
	return func(yield func(*raft.Log, error) bool) {
		for index := range indexes {
			var entry raft.Log
			if err := store.GetLog(index, &entry); !errors.Is(err, raft.ErrLogNotFound) && !yield(&entry, err) {
				return
			}
		}
	}
}

func noEntries(func(*raft.Log, error) bool) {}

func (l *logFile) close() {
	if l.file != nil {
		// Every successful write was synced, so a failure to close loses nothing.
		_ = l.file.Close()
	}
}

// recordCorruption keeps err for CheckIntact if it is an ErrLostDisk.
func (l *logFile) recordCorruption(err error) {
	if errors.Is(err, ErrLostDisk) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.corruption = err
	}
}

// CheckIntact returns an ErrLostDisk once a read has found corruption.
func (l *logFile) CheckIntact() error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.corruption
}

// Size returns the size of the log file in bytes.
func (l *logFile) Size() int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.size
}

// FirstIndex implements raft.LogStore.
func (l *logFile) FirstIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.firstIndex, nil
}

// LastIndex implements raft.LogStore.
func (l *logFile) LastIndex() (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.lastIndex, nil
}

// GetLog implements raft.LogStore.
func (l *logFile) GetLog(index uint64, entry *raft.Log) error {
	body, err := l.readEntryFrame(index)
	if err != nil {
		l.recordCorruption(err)
		return err
	}
	*entry = raft.Log{Index: index, Term: binary.LittleEndian.Uint64(body[9:]), Type: raft.LogType(body[17]), Data: body[entryHeaderSize:]}
	return nil
}

func (l *logFile) readEntryFrame(index uint64) ([]byte, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	offset, found := l.offsets[index]
	if !found {
		return nil, raft.ErrLogNotFound
	}
	return l.readFrame(offset, l.size)
}

// StoreLog implements raft.LogStore.
func (l *logFile) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

// StoreLogs implements raft.LogStore.
func (l *logFile) StoreLogs(entries []*raft.Log) error {
	bodies := make([][]byte, len(entries))
	for position, entry := range entries {
		bodies[position] = encodeEntry(entry)
	}
	return l.appendFrames(bodies...)
}

// DeleteRange implements raft.LogStore. It copies the remaining entries, of which a compaction leaves few.
func (l *logFile) DeleteRange(first, last uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	remaining := slices.DeleteFunc(slices.Sorted(maps.Keys(l.offsets)), func(index uint64) bool { return index >= first && index <= last })
	return l.replaceContents(l.values, readEntries(l, slices.Values(remaining)))
}

// Set implements raft.StableStore.
func (l *logFile) Set(key, value []byte) error {
	return l.appendFrames(encodeValue(string(key), value))
}

// Get implements raft.StableStore. It returns nil for a key that was never set.
func (l *logFile) Get(key []byte) ([]byte, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.values[string(key)], nil
}

// SetUint64 implements raft.StableStore.
func (l *logFile) SetUint64(key []byte, value uint64) error { return l.Set(key, encodeCounter(value)) }

// GetUint64 implements raft.StableStore.
func (l *logFile) GetUint64(key []byte) (uint64, error) { return l.getCounter(string(key)), nil }

// getCounter returns 0 for a key that was never set.
func (l *logFile) getCounter(key string) uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if value := l.values[key]; value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// raiseCounter makes the next append set key to value, unless it is already as high.
func (l *logFile) raiseCounter(key string, value uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pendingCounters[key] = max(l.pendingCounters[key], value)
}

// getRaisedCounter includes a value that is not durable yet.
func (l *logFile) getRaisedCounter(key string) uint64 {
	stored := l.getCounter(key)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return max(stored, l.pendingCounters[key])
}

// encodePendingCounters returns the frames of the raised counters that are not durable yet. The caller holds writeMutex.
func (l *logFile) encodePendingCounters() (bodies [][]byte) {
	l.mutex.RLock()
	pending := maps.Clone(l.pendingCounters)
	l.mutex.RUnlock()
	for key, value := range pending {
		if value > l.getCounter(key) {
			bodies = append(bodies, encodeValue(key, encodeCounter(value)))
		}
	}
	return bodies
}
