package storage

import (
	"slices"
	"strings"
)

// runProbes reads and writes one block in each Options.StallTimeout, so that the watchdog also finds a hung disk that
// is idle, or whose reads all come from caches. It also samples the free space.
func (d *Device) runProbes() {
	for d.life.sleep(d.options.StallTimeout) {
		d.space.measure()
		d.probeFile(d.paths.getPath(identityName))
		if d.options.IndexDirectory != d.options.Directory {
			names, _ := d.fs.List(d.paths.getIndexPath()) // Only the duration matters.
			if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS") }); index >= 0 {
				d.probeFile(d.fs.PathJoin(d.paths.getIndexPath(), names[index]))
			}
		}
		if d.wal.isWithIndex.Load() {
			// The removal of an absent file waits for a frozen filesystem, and writes nothing.
			_ = d.fs.Remove(d.paths.getPath(walName + temporarySuffix))
		}
		_ = d.wal.updateHeader(func(*walHeader) {}) // An error has taken the device offline.
	}
}

// probeFile ignores errors, because only the duration matters.
func (d *Device) probeFile(path string) {
	if file, err := d.openUncached(path, PriorityUrgent); err == nil {
		_, _ = file.ReadAt(make([]byte, 1), 0)
		_ = file.Close()
	}
}
