// Package gctune trades memory for garbage collection time while a process is busy.
//
// The live heap of a node is a few tens of MiB, so with the default GOGC a busy node collects dozens of
// times a second. A fixed higher GOGC would also inflate an idle node, and one that buffers large objects.
package gctune

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// targetInterval is the time between collections that the headroom aims for.
	targetInterval = time.Second
	// maxHeadroom bounds the bytes that are allocated between collections, unless the live heap is larger.
	maxHeadroom    = 384 << 20
	defaultPercent = 100
	// maxPercent bounds the overshoot when the live heap grows between two adjustments.
	maxPercent = 800
	// idleTimeout is the time without a collection after which the headroom returns to the operating system.
	idleTimeout = 10 * time.Second
)

// Run adjusts GOGC after each collection until ctx ends. It does nothing if the variable GOGC is set.
func Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultPercent)
	previous, percent := readHeap(), defaultPercent
	for {
		var idle <-chan time.Time
		if percent > defaultPercent {
			idle = time.After(idleTimeout)
		}
		select {
		case <-ctx.Done():
			return
		case <-watchNextCollection():
		case <-idle:
			// A sync.Pool keeps its contents through one collection.
			runtime.GC()
			debug.FreeOSMemory()
		}
		current := readHeap()
		// Each change stops the world, so small ones are skipped.
		if next := computePercent(previous, current); next > percent*5/4 || next < percent*4/5 || next == defaultPercent && percent != next {
			percent = next
			debug.SetGCPercent(percent)
		}
		previous = current
	}
}

// watchNextCollection returns a channel that is closed after the next collection.
func watchNextCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(collected chan struct{}) { close(collected) }, collected)
	return collected
}

type heapSample struct {
	at time.Time
	// baseBytes is the size of which GOGC is a percentage.
	baseBytes, allocatedBytes uint64
}

func readHeap() heapSample {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	heap := heapSample{at: time.Now(), allocatedBytes: samples[0].Value.Uint64()}
	for _, sample := range samples[1:] {
		heap.baseBytes += sample.Value.Uint64()
	}
	return heap
}

// computePercent returns the GOGC at which the allocation rate between two samples causes one
// collection in each targetInterval.
func computePercent(previous, current heapSample) int {
	elapsed := max(current.at.Sub(previous.at), time.Millisecond)
	headroom := min(float64(current.allocatedBytes-previous.allocatedBytes)*float64(targetInterval)/float64(elapsed), maxHeadroom)
	return min(max(int(100*headroom/float64(current.baseBytes+1)+0.5), defaultPercent), maxPercent)
}
