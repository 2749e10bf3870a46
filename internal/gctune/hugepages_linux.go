package gctune

import (
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to use, or to stop using, transparent huge pages for the heap as it is
// mapped now. It is only advice, so failures are ignored.
func adviseHugePages(isEnabled bool) {
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return
	}
	start, end := findRegion(string(mappings), uintptr(unsafe.Pointer(unsafe.SliceData(mappings))))
	advice := unix.MADV_NOHUGEPAGE
	if isEnabled {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, uintptr(advice))
	if os.Getenv("X_THP") == "2" {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
	}
}

// findRegion returns the run of adjacent writable mappings that contains address, or an empty range.
func findRegion(mappings string, address uintptr) (start, end uintptr) {
	for line := range strings.Lines(mappings) {
		var lower, upper uintptr
		if _, err := fmt.Sscanf(line, "%x-%x rw-p", &lower, &upper); err != nil {
			continue
		}
		if lower != end {
			if lower > address {
				break
			}
			start = lower
		}
		end = upper
	}
	if address >= end {
		return 0, 0
	}
	return start, end
}
