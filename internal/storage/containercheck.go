package storage

import (
	"bytes"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"ringstore/internal/storage/directio"
)

// holeSequenceName is the file that holds the hole sequence and its checksum. Every batch that has
// caused a hole has at most that Status.Sequence. A hole changes no file size, so this is how Open notices that a cut log
// or an old index names records that are gone.
const holeSequenceName = "hole-sequence"

// minLostHoleBytes exceeds any hole that a sparse copy can make in an intact blob, in which package blob puts a checksum after each 64 KiB.
const minLostHoleBytes = 68 << 10

// The fields of that file. Each is a number and its checksum.
const (
	holeSequenceOffset = 0
	// maxContainerIDOffset has an ID that is at least that of every removed container. An old index lacks the IDs of later containers,
	// and would give them to new ones, which the original index would then take for its own.
	maxContainerIDOffset = 16
)

// readHoleField returns defaultValue if the file is missing, or the field at offset is damaged.
func (t *containerTable) readHoleField(offset int64, defaultValue uint64) uint64 {
	file, err := t.fs.Open(t.paths.getPath(holeSequenceName))
	if err != nil {
		return defaultValue
	}
	defer file.Close()
	var encoded [16]byte
	if _, err := file.ReadAt(encoded[:], offset); err != nil || byteOrder.Uint64(encoded[8:]) != xxh3.HashSeed(encoded[:8], t.salt) {
		return defaultValue
	}
	return byteOrder.Uint64(encoded[:])
}

// readHoleSequence returns the highest possible value if the file is missing or damaged.
func (t *containerTable) readHoleSequence() uint64 {
	return t.readHoleField(holeSequenceOffset, math.MaxUint64)
}

func (t *containerTable) encodeHoleField(value uint64) []byte {
	encoded := byteOrder.AppendUint64(nil, value)
	return byteOrder.AppendUint64(encoded, xxh3.HashSeed(encoded, t.salt))
}

// retireContainerID precedes the removal of a container. It keeps every index of the device from issuing containerID again.
func (t *containerTable) retireContainerID(containerID uint64) error {
	if containerID <= t.storedMaxID.Load() || !t.space.hasSeparateIndex() {
		return nil
	}
	return t.advanceHoleSequence()
}

// advanceHoleSequence durably sets the hole sequence to that of the last visible batch. It overwrites, and so needs no free space.
func (t *containerTable) advanceHoleSequence() error {
	t.holeSequenceMutex.Lock()
	defer t.holeSequenceMutex.Unlock()
	// The entries of a frame become visible before its sequence.
	t.index.applyMutex.Lock()
	sequence := t.index.sequence.Load()
	t.index.applyMutex.Unlock()
	t.mutex.Lock()
	maxID := t.maxID
	t.mutex.Unlock()
	file, err := t.fs.OpenReadWrite(t.paths.getPath(holeSequenceName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The kernel would read the block before a shorter write, which fails if its sector is bad.
	block := make([]byte, directio.BlockBytes)
	copy(block[holeSequenceOffset:], t.encodeHoleField(sequence))
	copy(block[maxContainerIDOffset:], t.encodeHoleField(maxID))
	if _, err = file.WriteAt(block, 0); err == nil {
		err = wrapSyncError(file.SyncData(), t.paths.getPath(holeSequenceName))
	}
	if err == nil {
		t.storedMaxID.Store(maxID)
	}
	return errors.Join(err, file.Close())
}

// containerCheck finds the live records that the containers lack while a device opens. For an intact device,
// it costs one stat for each container.
type containerCheck struct {
	*containerTable
	// isBehindHoles means that the index may lack a batch that has caused a hole.
	isBehindHoles bool
	// shortSizes has the size of each container that ends before a live blob does.
	shortSizes map[uint64]int64
	// holes has the live records that start with a hole, or whose first hole has minLostHoleBytes.
	holes map[location]bool
}

func (t *containerTable) checkContainers() (*containerCheck, error) {
	c := &containerCheck{containerTable: t, shortSizes: map[uint64]int64{}, holes: map[location]bool{}}
	containerIDs := t.listIDs()
	c.isBehindHoles = len(containerIDs) > 0 && t.readHoleSequence() > t.index.sequence.Load()
	for _, containerID := range containerIDs {
		if state := t.getState(containerID); state.liveBytes > 0 {
			if err := c.checkContainer(containerID, state); err != nil {
				return nil, err
			}
			t.options.ObserveProgress()
		}
	}
	return c, nil
}

func (c *containerCheck) checkContainer(containerID uint64, state container) error {
	path, size := c.paths.getFilePath(makeContainerName(containerID)), int64(0)
	mayHaveHoles := c.isBehindHoles
	info, err := c.fs.Stat(path)
	if err == nil {
		size = info.Size()
		// Dead records, or the blocks that a lane has allocated ahead, can hide missing ones.
		excessBytes := getAllocatedBytes(info) - state.liveBytes
		mayHaveHoles = mayHaveHoles || excessBytes < 0 || excessBytes >= int64(c.options.tuning.fileThresholdBytes)
	}
	if ignoreMissing(err) != nil || size >= state.requiredBytes && !mayHaveHoles {
		return err
	}
	if size == 0 {
		c.shortSizes[containerID] = 0
		return nil
	}
	file, err := c.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The bytes from the last queried offset up to nextHole are data.
	var nextHole int64
	scanErr := c.scanRecords(containerID, 0, func(address location) bool {
		if address.getEnd() > size {
			c.shortSizes[containerID] = size
			return false
		}
		start := address.getRecordRange().start
		if start >= nextHole {
			nextHole, err = directio.FindHole(file, start)
		}
		if err == nil && (nextHole == start || nextHole < address.getEnd() && hasLongHole(file, nextHole, address.getEnd())) {
			c.holes[address] = true
		}
		return err == nil
	})
	return errors.Join(err, scanErr)
}

// hasLongHole reports whether file has minLostHoleBytes of zeros from offset, and before end. It leaves a read error to the audit.
func hasLongHole(file vfs.File, offset, end int64) bool {
	if end-offset < minLostHoleBytes {
		return false
	}
	data := make([]byte, minLostHoleBytes)
	_, err := file.ReadAt(data, offset)
	return err == nil && len(bytes.TrimLeft(data, "\x00")) == 0
}

func (c *containerCheck) hasLostRecords() bool { return len(c.shortSizes) > 0 || len(c.holes) > 0 }

func (c *containerCheck) isLost(address location) bool {
	size, isShort := c.shortSizes[address.id]
	return isShort && address.getEnd() > size || c.holes[address]
}

// finishCheck follows the removal of the lost blobs from the index. Without free space, the next Open repeats the check.
func (c *containerCheck) finishCheck() error {
	if !c.isBehindHoles || c.options.ReadOnly {
		return nil
	}
	if err := c.advanceHoleSequence(); !isResourceExhausted(err) {
		return ignoreMissing(err)
	}
	return nil
}
