package storage

import (
	"errors"
	"flag"
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

var (
	fullDirectory      = flag.String("full-directory", "", "device directory of BenchmarkFullDevice, with space for its blobs")
	fullIndexDirectory = flag.String("full-index-directory", "", "index directory of BenchmarkFullDevice")
)

// BenchmarkFullDevice/fill stores b.N blobs of 1 MiB, whose blocks are allocated but not written. After a remount,
// BenchmarkFullDevice/open measures the start. The case full_start of benchmarks/harddisk.sh runs both.
func BenchmarkFullDevice(b *testing.B) {
	if *fullDirectory == "" {
		b.Skip("the benchmark needs -full-directory")
	}
	options := Options{
		Directory: *fullDirectory, IndexDirectory: *fullIndexDirectory, AllowEmpty: true, PermitsFormat5: permitFormat5,
	}
	b.Run("fill", func(b *testing.B) {
		device := openDevice(b, options)
		testutil.RequireNoError(b, device.appender.createContainerDirectory(filepath.Join(*fullDirectory, containerDirectoryName)))
		for index := 0; index < b.N; {
			index = fillContainer(b, device, index)
		}
		testutil.RequireNoError(b, device.Close())
	})
	b.Run("open", func(b *testing.B) {
		device := openDevice(b, options)
		b.StopTimer()
		if device.Status().HasLostData {
			b.Error("the device reports a loss")
		}
		b.ReportMetric(float64(device.Status().UsedBytes)/1e12, "TB")
		testutil.RequireNoError(b, device.Close())
	})
}

// fillContainer returns the index of the next blob.
func fillContainer(b *testing.B, device *Device, index int) int {
	var batch Batch
	open, header, data := lane{containerID: device.containers.addContainer()}, make([]byte, 120), make([]byte, 1<<20+128)
	for ; index < b.N && open.end < defaultTuning.containerBytes; index++ {
		batch.PutBlob(makeObjectKey('b', index), header, PreparedBlob{Data: data, Stamp: uint64(index + 1)})
		put := &batch.Operations[len(batch.Operations)-1]
		put.Blob.address = new(open.addRecord(put, device.salt))
		device.space.reservedBytes.Add(getRecordBytes(put))
		device.containers.addPrepared(*put.Blob.address)
		device.containers.setExpiry(*put.Blob.address, time.Now().Add(time.Hour))
		if len(batch.Operations) == 256 {
			testutil.RequireNoError(b, CommitAndWait(sched.System{}, device, &batch))
			batch.Reset()
		}
	}
	file := testutil.MustSucceed(device.fs.Create(device.paths.getFilePath(makeContainerName(open.containerID)), ""))
	testutil.RequireNoError(b, errors.Join(
		file.Preallocate(0, open.end), truncateFile(file, open.end), file.Close(), CommitAndWait(sched.System{}, device, &batch)))
	return index
}
