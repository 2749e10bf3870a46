package storage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

// BenchmarkChurn replaces uniformly chosen 4 KiB blobs as fast as the device accepts them.
func BenchmarkChurn(b *testing.B) {
	const writerCount, blobsPerWriter, blobBytes = 256, 400, 4096
	device, data := openTemporaryDevice(b), make([]byte, blobBytes)
	latencies, usedBytes := make([]time.Duration, b.N), make([]uint64, b.N)
	before := readProcessCounters()
	reportCPU(b, "cpu-µs/op", b.N, func() {
		var writers errgroup.Group
		for writer := range writerCount {
			writers.Go(func() (err error) {
				var keys [][]byte
				for index := writer; index < b.N && err == nil; index += writerCount {
					var batch Batch
					key, start := makeObjectKey('b', index), time.Now()
					batch.PutBlob(key, data[:60], PreparedBlob{Data: data, Stamp: uint64(start.UnixMicro())})
					if len(keys) < blobsPerWriter {
						keys = append(keys, key)
					} else {
						replaced := &keys[rand.IntN(blobsPerWriter)]
						batch.DeleteBlob(*replaced)
						*replaced = key
					}
					err = CommitAndWait(sched.System{}, device, &batch)
					latencies[index], usedBytes[index] = time.Since(start), device.Status().UsedBytes
				}
				return err
			})
		}
		testutil.RequireNoError(b, writers.Wait())
	})
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(latencies[b.N-1].Seconds()*1000, "max-ms")
	b.ReportMetric(float64(slices.Max(usedBytes[:b.N/2+1]))/(writerCount*blobsPerWriter*blobBytes), "first-half-used/live")
	b.ReportMetric(float64(slices.Max(usedBytes))/(writerCount*blobsPerWriter*blobBytes), "peak-used/live")
	b.ReportMetric((readProcessCounters().writtenBytes-before.writtenBytes)/float64(b.N), "written-B/op")
}
