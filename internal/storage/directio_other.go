//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectIO does nothing, because only Linux has O_DIRECT with the expected alignment.
func enableDirectIO(vfs.File) {}

func (*stagingBuffer) mapHugePages() bool { return false }
