package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/testing/testutil"
)

func openDevice(t testing.TB, options Options) *Device {
	t.Helper()
	device, err := Open(options)
	testutil.RequireNoError(t, err)
	return device
}

func openTemporaryDevice(t testing.TB) *Device {
	device := openDevice(t, Options{Directory: t.TempDir(), AllowEmpty: true, PermitsFormat5: permitFormat5})
	t.Cleanup(func() { testutil.RequireNoError(t, device.Close()) })
	return device
}

func getResourceUsage() (usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return usage
}

// reportCPU reports the microseconds of process CPU time that run takes, divided by count.
func reportCPU(b *testing.B, unit string, count int, run func()) {
	b.ResetTimer()
	before := getResourceUsage()
	run()
	after := getResourceUsage()
	b.StopTimer()
	nanoseconds := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.Cleanup(func() { b.ReportMetric(float64(nanoseconds)/1000/float64(count), unit) })
}

// makeObjectKey returns a key of 40 bytes in one of 4,096 partitions.
func makeObjectKey(prefix byte, index int) []byte {
	hash := uint64(index) * 0x9e3779b97f4a7c15
	key := byteOrder.AppendUint32(append(make([]byte, 0, 40), prefix), uint32(hash>>52))
	return byteOrder.AppendUint64(append(key, "bucket-1/archive/documents/"...), hash)
}

// storeObjects commits the batch of one replicated PUT per object, with depth batches in flight.
func storeObjects(b *testing.B, device *Device, objectCount, blobBytes, depth int) {
	record, data := make([]byte, 250), make([]byte, blobBytes)
	var pending sync.WaitGroup
	done := func(err error) {
		if err != nil {
			b.Error(err)
		}
		pending.Done()
	}
	for index := range objectCount {
		batch := Batch{Operations: make([]Operation, 0, 4)}
		batch.Set(makeObjectKey(PrefixRecord, index), record)
		batch.Set(makeObjectKey(PrefixChange, index), record[:24])
		batch.Delete(makeObjectKey(PrefixChange, index-1000))
		batch.PutBlob(makeObjectKey('b', index), record[:48], PreparedBlob{Data: data, Stamp: uint64(index)})
		pending.Add(1)
		if err := device.Commit(&batch, done); err != nil {
			b.Fatal(err)
		}
		if index%depth == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
}

func reportReads(b *testing.B, device *Device, objectCount, readCount int) {
	data := make([]byte, 4096)
	reportCPU(b, "cpu-µs/Get", readCount, func() {
		for range readCount {
			if value, err := device.Get(makeObjectKey(PrefixRecord, rand.IntN(objectCount))); value == nil {
				b.Fatal("Get found no value: ", err)
			}
		}
	})
	reportCPU(b, "cpu-µs/miss", readCount, func() {
		for index := range readCount {
			if value, err := device.Get(makeObjectKey(PrefixRecord, -1-index)); value != nil || err != nil {
				b.Fatal("Get of an absent key: ", value, err)
			}
		}
	})
	reportCPU(b, "cpu-µs/ReadBlob", readCount, func() {
		for range readCount {
			if _, _, err := device.ReadBlob(makeObjectKey('b', rand.IntN(objectCount)), 0,
				func(size int) []byte { return data[:size] }); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkCommit(b *testing.B) {
	for name, load := range map[string]struct{ blobBytes, depth int }{
		"serial": {blobBytes: 4096, depth: 1}, "grouped": {blobBytes: 4096, depth: 64}, "eight": {blobBytes: 24 << 10, depth: 8},
		"medium": {blobBytes: 256 << 10, depth: 1}, "bulk": {blobBytes: 256 << 10, depth: 16},
	} {
		b.Run(name, func(b *testing.B) {
			device := openTemporaryDevice(b)
			reportCPU(b, "cpu-µs/op", b.N, func() { storeObjects(b, device, b.N, load.blobBytes, load.depth) })
		})
	}
}

func BenchmarkCachedReads(b *testing.B) {
	device := openTemporaryDevice(b)
	storeObjects(b, device, 10_000, 4096, 1024)
	reportReads(b, device, 10_000, 500_000)
}

// BenchmarkLargeBlob compares the device with plain files that are written and synced.
func BenchmarkLargeBlob(b *testing.B) {
	device, data, directory := openTemporaryDevice(b), make([]byte, 4<<20), b.TempDir()
	for name, write := range map[string]func(name string) error{
		"device": func(name string) error {
			return putBlob(device, name, data)
		},
		"file": func(name string) error {
			file, err := os.Create(filepath.Join(directory, name))
			if err != nil {
				return err
			}
			defer file.Close()
			if _, err := file.Write(data); err != nil {
				return err
			}
			return file.Sync()
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			reportCPU(b, "cpu-µs/op", b.N, func() {
				var writers errgroup.Group
				writers.SetLimit(8)
				for range b.N {
					writers.Go(func() error { return write(formatID(rand.Uint64())) })
				}
				testutil.RequireNoError(b, writers.Wait())
			})
		})
	}
}

func BenchmarkIdleDevice(b *testing.B) {
	const deviceCount, seconds = 24, 5
	openTemporaryDevice(b)
	residentKiB, goroutineCount := getResourceUsage().Maxrss, runtime.NumGoroutine()
	for range deviceCount {
		storeObjects(b, openTemporaryDevice(b), 1, 4096, 1)
	}
	time.Sleep(2 * defaultTuning.sealDelay)
	reportCPU(b, "cpu-µs/s", deviceCount*seconds, func() { time.Sleep(seconds * time.Second) })
	b.ReportMetric(float64(getResourceUsage().Maxrss-residentKiB)/deviceCount, "RSS-KiB")
	b.ReportMetric(float64(runtime.NumGoroutine()-goroutineCount)/deviceCount, "goroutines")
}
