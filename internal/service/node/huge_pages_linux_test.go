//go:build !race

package node

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"ringstore/internal/testing/testutil"
)

// hasHugePageAdvice reports whether the mapping that holds data has the flag of MADV_HUGEPAGE.
func hasHugePageAdvice(t *testing.T, data []byte) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	testutil.RequireNoError(t, err)
	address, isSelected := reflect.ValueOf(data).Pointer(), false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isSelected = start <= address && address < end
		} else if isSelected && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

func TestHugePageAdviceCoversPresentAndLaterHeap(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	earlier := make([]byte, 1<<20)
	if _, end := adviseHugePages(); end == 0 {
		t.Skip("the kernel refuses to commit the address space")
	}
	later := make([]byte, hugeGrowthBytes/4)
	if isEarlierAdvised, isLaterAdvised := hasHugePageAdvice(t, earlier), hasHugePageAdvice(t, later[len(later)-1:]); !isEarlierAdvised ||
		!isLaterAdvised {
		t.Errorf("is_earlier_advised=%t is_later_advised=%t, expected both", isEarlierAdvised, isLaterAdvised)
	}
	runtime.KeepAlive(earlier)
}
