//go:build !race

package node

import (
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/cpuload"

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

// isolatedTestVariable is set in the process that runInNewProcess starts.
const isolatedTestVariable = "RINGSTORE_ISOLATED_TEST"

// runInNewProcess runs the test in a process whose heap no earlier test has used, unless this is that process.
func runInNewProcess(t *testing.T, test func()) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	if os.Getenv(isolatedTestVariable) != "" {
		test()
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), isolatedTestVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestHugePageAdviceCoversPresentAndLaterHeap(t *testing.T) {
	runInNewProcess(t, func() {
		earlier := make([]byte, 1<<20)
		start, end := adviseHugePages()
		if end == 0 {
			t.Skip("the kernel refuses to commit the address space")
		}
		if address := reflect.ValueOf(earlier).Pointer(); address < start || address >= end || end-start >= hugeGrowthBytes/4 {
			t.Errorf("start=%#x end=%#x, expected only the present heap, with address=%#x", start, end, address)
		}
		later := make([]byte, hugeGrowthBytes/4)
		if isEarlierAdvised, isLaterAdvised := hasHugePageAdvice(t, earlier), hasHugePageAdvice(t, later[len(later)-1:]); !isEarlierAdvised ||
			!isLaterAdvised {
			t.Errorf("is_earlier_advised=%t is_later_advised=%t, expected both", isEarlierAdvised, isLaterAdvised)
		}
		runtime.KeepAlive(earlier)
	})
}

func TestHugePageAdvisorWaitsForSmallRequests(t *testing.T) {
	runInNewProcess(t, func() {
		synctest.Test(t, func(t *testing.T) {
			heap := make([]byte, 2*minHugeHeapBytes)
			runtime.GC()
			go RunHugePageAdvisor(t.Context())
			for _, load := range []struct {
				requestCount, messageBytes int
				isAdviceExpected           bool
			}{
				{requestCount: 10 * minRequestCount, messageBytes: 1 << 20},
				{requestCount: minRequestCount - 1, messageBytes: 4 << 10},
				{requestCount: minRequestCount, messageBytes: 4 << 10, isAdviceExpected: true},
			} {
				synctest.Wait()
				for range load.requestCount {
					cpuload.RecordRequest(false)
					cpuload.RecordTransfer(load.messageBytes)
				}
				time.Sleep(heapPollInterval)
				synctest.Wait()
				isAdvised := hasHugePageAdvice(t, heap)
				if load.isAdviceExpected && !isAdvised {
					if _, end := adviseHugePages(); end == 0 {
						t.Skip("the kernel refuses to commit the address space")
					}
				}
				if isAdvised != load.isAdviceExpected {
					t.Fatalf("is_advised=%t after load=%+v", isAdvised, load)
				}
			}
			runtime.KeepAlive(heap)
		})
	})
}

func readPeakResidentBytes(t *testing.T) int {
	status, err := os.ReadFile("/proc/self/status")
	testutil.RequireNoError(t, err)
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	_, err = fmt.Sscan(value, &kibibytes)
	testutil.RequireNoError(t, err)
	return kibibytes << 10
}

func TestHugePageAdviceDoesNotTouchLaterHeapAfterFreedPages(t *testing.T) {
	runInNewProcess(t, func() {
		// The heap must end in free pages that have been used, so nothing else may allocate while they are in use.
		debug.SetGCPercent(-1)
		runtime.GOMAXPROCS(1)
		runtime.GC()
		initialBytes := readPeakResidentBytes(t)
		runtime.KeepAlive(make([]byte, minHugeHeapBytes))
		runtime.GC()
		adviseHugePages()
		if growthBytes := readPeakResidentBytes(t) - initialBytes; growthBytes > 2*minHugeHeapBytes {
			t.Errorf("the peak resident memory grew by growth_bytes=%d, expected at most %d", growthBytes, 2*minHugeHeapBytes)
		}
	})
}
