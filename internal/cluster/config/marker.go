package config

import (
	"os"
	"path/filepath"

	"ringstore/internal/transport/pki"
)

// EmptyMarkerName is the file that permits one start with an empty data directory, like --allow-empty. It
// is on the disk itself, so a missing mount is still refused.
const EmptyMarkerName = "allow-empty"

// CreateEmptyMarker creates directory if necessary, and the marker in it.
func CreateEmptyMarker(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return pki.WriteSecretFile(filepath.Join(directory, EmptyMarkerName), nil)
}

// HasEmptyMarker reports whether directory holds the marker.
func HasEmptyMarker(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, EmptyMarkerName))
	return err == nil
}

// ConsumeEmptyMarker removes the marker from directory, and reports whether it did.
func ConsumeEmptyMarker(directory string) bool {
	return os.Remove(filepath.Join(directory, EmptyMarkerName)) == nil
}
