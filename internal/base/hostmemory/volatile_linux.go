package hostmemory

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// checkVolatile refuses a filesystem on which a power loss could leave an earlier Value.
func checkVolatile(path string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return err
	}
	if status.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("it is on filesystem_type=%#x, expected a tmpfs", status.Type)
	}
	return nil
}
