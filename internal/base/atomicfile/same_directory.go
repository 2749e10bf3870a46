package atomicfile

import (
	"fmt"
	"os"
)

// CheckSameDirectory fails unless path still leads to pinned. After a lazy unmount, a mount over path or a rename,
// open files keep working, but new ones would be created elsewhere. A nil pinned passes.
func CheckSameDirectory(path string, pinned os.FileInfo) error {
	if pinned == nil {
		return nil
	}
	current, err := os.Stat(path)
	if err != nil {
		return fmt.Errorf("check that the disk is mounted: %w", err)
	}
	if !os.SameFile(pinned, current) {
		return fmt.Errorf("path=%q is no longer the directory that was opened (check that its disk is mounted)", path)
	}
	return nil
}
