package storage

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// BenchmarkLogsPerNode spreads the random commits of one node over its devices. One device stands for a log that all share.
func BenchmarkLogsPerNode(b *testing.B) {
	for _, load := range []struct{ deviceCount, commitRate int }{{1, 600}, {24, 600}, {1, 6000}, {24, 6000}} {
		b.Run(fmt.Sprintf("logs=%d,rate=%d", load.deviceCount, load.commitRate), func(b *testing.B) {
			var frameCount atomic.Int64
			devices, data := make([]*Device, load.deviceCount), make([]byte, 4096)
			for index := range devices {
				devices[index] = openDevice(b, Options{
					Directory: b.TempDir(), AllowEmpty: true, ObserveCommit: func(time.Duration, int) { frameCount.Add(1) },
				})
				defer devices[index].Close()
			}
			var pending sync.WaitGroup
			reportCPU(b, "cpu-µs/op", b.N, func() {
				arrivalTime := time.Now()
				for index := range b.N {
					arrivalTime = arrivalTime.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(load.commitRate)))
					time.Sleep(time.Until(arrivalTime))
					var batch Batch
					batch.PutBlob(makeObjectKey('b', index), data[:48], PreparedBlob{Data: data, Stamp: uint64(index + 1)})
					pending.Add(1)
					testutil.RequireNoError(b, devices[rand.IntN(len(devices))].Commit(&batch, func(error) { pending.Done() }))
				}
				pending.Wait()
			})
			b.ReportMetric(float64(frameCount.Load())/float64(b.N), "writes/op")
		})
	}
}
