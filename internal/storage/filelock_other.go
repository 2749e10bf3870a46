//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// systemFS is the operating system's filesystem.
var systemFS = vfs.Default
