package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"ringstore/internal/base/sched"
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

// BenchmarkOpenWithBlobFiles opens a device of b.N sparse blob files on a filesystem that has just been mounted.
func BenchmarkOpenWithBlobFiles(b *testing.B) {
	f := &loopFilesystem{imagePath: b.TempDir() + "/image", directory: b.TempDir()}
	if err := errors.Join(runCommand("mkfs.ext4", "-q", "-N", fmt.Sprint(b.N+5000), f.imagePath, "4G"), f.mount()); err != nil {
		b.Skip("the benchmark needs mkfs.ext4 and the right to mount a loop device: ", err)
	}
	defer func() { testutil.RequireNoError(b, unix.Unmount(f.directory, unix.MNT_DETACH)) }()
	options := Options{Directory: f.directory + "/device", AllowEmpty: true, FS: unboundedFS{FS: vfs.Default}}
	device := openDevice(b, options)
	operations := make([]Operation, b.N)
	for index := range operations {
		fileID, directory := device.blobFiles.allocateFile()
		testutil.RequireNoError(b, os.MkdirAll(device.paths.getBlobDirectoryPath(directory.id), 0o700))
		file := testutil.MustSucceed(os.Create(device.paths.getFilePath(fileName{isBlobFile: true, id: fileID})))
		testutil.RequireNoError(b, errors.Join(file.Truncate(4<<20), file.Close()))
		device.blobFiles.setExpiry(fileID, 4<<20, time.Now().Add(time.Hour))
		device.space.reservedBytes.Add(4 << 20)
		operations[index] = Operation{
			Kind: OperationPutBlob, Key: makeObjectKey('b', index), Blob: PreparedBlob{FileID: fileID, FileSize: 4 << 20},
		}
		if index%256 == 255 || index == b.N-1 {
			testutil.RequireNoError(b, CommitAndWait(sched.System{}, device, &Batch{Operations: slices.Clip(operations[index&^255 : index+1])}))
		}
	}
	testutil.RequireNoError(b, errors.Join(device.flusher.flushBuffer(), device.Close(), unix.Unmount(f.directory, 0), f.mount()))
	readCount := f.readDiskCounters(b)[0]
	reportCPU(b, "cpu-µs/op", b.N, func() { device = openDevice(b, options) })
	b.ReportMetric(float64(f.readDiskCounters(b)[0]-readCount)*1000/float64(b.N), "reads/1000")
	testutil.RequireNoError(b, device.Close())
}

// unboundedFS reports space for the sparse files.
type unboundedFS struct{ vfs.FS }

func (unboundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 50}, nil
}
