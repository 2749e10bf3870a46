package node

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"ringstore/internal/cluster/config"
)

// checkMayFormat returns nil if each directory of setting has the marker, and is not left over from an unmounted filesystem.
func (o deviceOpener) checkMayFormat(setting config.Device) error {
	for _, directory := range setting.ListDirectories() {
		// An operator who has not noticed a failed mount creates the marker in the bare mount point.
		if previous, isKnown := o.mountPoints.Load(directory); isKnown && len(findMountPoint(directory)) < len(previous.(string)) {
			return fmt.Errorf("directory=%q was on a filesystem at mount_point=%q, where none is mounted now", directory, previous)
		}
		if !config.HasEmptyMarker(directory) {
			return fmt.Errorf("to format a new disk, create %s", filepath.Join(directory, config.EmptyMarkerName))
		}
	}
	return nil
}

// recordOpening consumes the markers of a device that has opened, and remembers its mount points.
func (o deviceOpener) recordOpening(setting config.Device) {
	for _, directory := range setting.ListDirectories() {
		config.ConsumeEmptyMarker(directory)
		o.mountPoints.Store(directory, findMountPoint(directory))
	}
}

// findMountPoint returns the highest ancestor on the filesystem of directory, which may be missing.
func findMountPoint(directory string) string {
	path, err := filepath.EvalSymlinks(directory)
	if parent := filepath.Dir(directory); err != nil && parent != directory {
		return findMountPoint(parent)
	}
	for filesystemID := readFilesystemID(path); path != filepath.Dir(path) && readFilesystemID(filepath.Dir(path)) == filesystemID; {
		path = filepath.Dir(path)
	}
	return path
}

// readFilesystemID returns a device number, whose type depends on the platform, or nil.
func readFilesystemID(path string) any {
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	return info.Sys().(*syscall.Stat_t).Dev
}
