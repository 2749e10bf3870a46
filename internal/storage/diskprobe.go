package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

// probeName is a file of one block on the drive that lacks the write-ahead log. Its contents do not matter.
const probeName = "probe"

// runProbes reads and writes one block of each drive in each Options.StallTimeout, so that a dead or hung drive takes the device
// offline even if it is idle, or its reads all come from caches. It also samples the free space.
func (d *Device) runProbes() {
	for probeCount := 1; d.life.sleep(d.options.StallTimeout); probeCount++ {
		d.space.measure()
		d.checkProbe(d.probeIdentity())
		if d.space.hasSeparateIndex() {
			d.checkProbe(d.probeIndex())
			d.checkProbe(d.writeProbeFile())
		}
		_ = d.wal.updateHeader(func(*walHeader) {}) // An error has taken the device offline.
		if probeCount%flushProbeCount == 0 && d.hasSpaceToFlushLog() {
			notify(d.flusher.logFlushSignal)
		}
	}
}

func (d *Device) checkProbe(err error) {
	if err != nil && !isResourceExhausted(err) {
		_ = d.life.fail(fmt.Errorf("probe the disk: %w", err)) // Status reports the failure.
	}
}

// probeIdentity also finds damage to the identity file, with which the device would not open again.
func (d *Device) probeIdentity() error {
	path := d.paths.getPath(identityName)
	encoded, err := d.readFirstBlock(path)
	if err != nil {
		return err
	}
	stored, err := decodeIdentity(bytes.NewReader(encoded))
	expected := d.buildIdentity(stored.FormatVersion)
	expected.MinIndexSegmentID = stored.MinIndexSegmentID
	if err != nil || stored != expected {
		return fmt.Errorf("path=%q has changed: %w", path, cmp.Or(err, ErrCorrupt))
	}
	return nil
}

// probeIndex reads the options of Pebble, which it may have deferred or replaced.
func (d *Device) probeIndex() error {
	names, err := d.fs.List(d.paths.getIndexPath())
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS") })
	if err != nil || index < 0 {
		return err
	}
	_, err = d.readFirstBlock(d.fs.PathJoin(d.paths.getIndexPath(), names[index]))
	return ignoreMissing(err)
}

func (e *environment) readFirstBlock(path string) ([]byte, error) {
	file, err := e.openUncached(path, PriorityUrgent)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	block := make([]byte, directio.BlockBytes)
	readBytes, err := file.ReadAt(block, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return block[:readBytes], err
}

func (d *Device) writeProbeFile() error {
	if d.life.getFailure() != nil {
		return ErrOffline
	}
	path := d.wal.getLayout(!d.wal.isWithIndex.Load()).getPath(probeName)
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(make([]byte, directio.BlockBytes), 0); err == nil {
		// The file holds no data, so a sync that lacks space may be repeated.
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
