package node

import (
	"context"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/base/sched"
)

const (
	hugePageBytes = 2 << 20
	// minHugeHeapBytes is the live heap from which a process uses huge pages. They would double the memory of an idle one.
	minHugeHeapBytes = 32 << 20
	// A load of small requests has at least minRequestCount in a heapPollInterval, with at most maxMeanBulkBytes of large
	// transfers for each. Large transfers gain nothing from huge pages, and would only pay for the move.
	minRequestCount  = 500
	maxMeanBulkBytes = 64 << 10
	// hugeGrowthBytes is the later growth of the heap that gets huge pages.
	hugeGrowthBytes    = 512 << 20
	growthChunkBytes   = 8 << 20
	mappedMemoryMetric = "/memory/classes/total:bytes"
	// collapseInterval separates the moves to huge pages, each of which blocks the threads that use its memory.
	collapseInterval = 25 * time.Millisecond
)

// RunHugePageAdvisor moves the heap to transparent huge pages once it has grown and the load is small requests, unless ctx ends
// first. Such a request touches hundreds of pages, and in a virtual machine a miss of the TLB costs more than one of the cache.
func RunHugePageAdvisor(ctx context.Context) {
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	var totals cpuload.Traffic
	for !needsHugePages(readMemoryMetric(liveHeapMetric), totals.ReadIncrease()) {
		if !sched.SleepContext(ctx, heapPollInterval) {
			return
		}
	}
	start, end := adviseHugePages()
	for address := start; address < end && sched.SleepContext(ctx, collapseInterval); address += hugePageBytes {
		adviseRange(address, hugePageBytes, unix.MADV_COLLAPSE)
	}
}

// needsHugePages takes the traffic of one heapPollInterval.
func needsHugePages(liveBytes uint64, traffic cpuload.Traffic) bool {
	return liveBytes >= minHugeHeapBytes && traffic.RequestCount >= minRequestCount &&
		traffic.BulkBytes <= traffic.RequestCount*maxMeanBulkBytes
}

// adviseHugePages returns a range that covers the present heap, whose pages the kernel does not replace promptly.
//
// The runtime maps the heap piece by piece, and advice does not outlast a new mapping. But it never unmaps a piece,
// so allocations that are freed untouched leave advised address space for the later growth.
func adviseHugePages() (start, end uintptr) {
	// The runtime would end the process if the kernel refused to commit that much.
	trial, err := unix.Mmap(-1, 0, 2*hugeGrowthBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(trial) != nil {
		return 0, 0
	}
	initialBytes := uintptr(readMemoryMetric(mappedMemoryMetric))
	heapEnd := extendHeap()
	start = (heapEnd - uintptr(readMemoryMetric(mappedMemoryMetric))) &^ (hugePageBytes - 1)
	adviseRange(start, heapEnd-start, unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return start, start + initialBytes + growthChunkBytes
}

// extendHeap allocates hugeGrowthBytes of garbage, and returns the end of its highest chunk. The runtime zeroes the
// whole of an allocation if any of its pages was used before, so a single one could make all of it resident.
func extendHeap() (end uintptr) {
	chunks := make([][]byte, hugeGrowthBytes/growthChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, growthChunkBytes)
		end = max(end, reflect.ValueOf(chunks[index]).Pointer()+growthChunkBytes)
	}
	runtime.KeepAlive(chunks)
	return end
}

// adviseRange ignores errors: a part of the range may be unmapped, and a kernel may lack huge pages.
func adviseRange(address, size, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, advice)
}
