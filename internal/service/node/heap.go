package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// heapGrowthBytes is the garbage that a large heap may hold, unless minGCPercent allows more.
	heapGrowthBytes  = 160 << 20
	minGCPercent     = 50
	defaultGCPercent = 100
	heapPollInterval = 2 * time.Second
	liveHeapMetric   = "/gc/heap/live:bytes"
)

// computeGCPercent rounds to tens, because each change of the percentage stops the world.
func computeGCPercent(liveBytes uint64) int {
	return int(min(max(100*heapGrowthBytes/max(liveBytes, 1)/10*10, minGCPercent), defaultGCPercent))
}

// limitHeapGrowth runs until ctx ends, unless GOGC is set. Most of a large heap is caches and filters
// without pointers, which cost a collection nothing and which the default percentage would double.
func limitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	ticks := time.Tick(heapPollInterval)
	for percent := defaultGCPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if next := computeGCPercent(readMemoryMetric(liveHeapMetric)); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

func readMemoryMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
