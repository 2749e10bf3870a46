package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"ringstore/internal/testing/testutil"
)

var densityObjectCount = flag.Int("density-objects", 1_500_000, "objects that BenchmarkDensity stores")

const (
	densityStageObjectCount = 1_500_000
	densityReadCount        = 100_000
	densityPartitionCount   = 800
	densityWorkerCount      = 4
	// checkpointLagCount is the number of writes after which a change entry is deleted.
	checkpointLagCount = 300_000
)

// replicaID selects the keys and values of one replica. They have the lengths and the entropy of those of a node.
type replicaID uint64

func (r replicaID) appendRandom(encoded []byte, seed uint64, wordCount int) []byte {
	var input [8]byte
	byteOrder.PutUint64(input[:], uint64(r))
	for word := range uint64(wordCount) {
		encoded = byteOrder.AppendUint64(encoded, xxh3.HashSeed(input[:], seed<<8+word))
	}
	return encoded
}

func (r replicaID) getHash() uint64 { return uint64(r) * 0x9e3779b97f4a7c15 >> 16 }

func (r replicaID) makePartitionKey(prefix string) []byte {
	return byteOrder.AppendUint32(append(make([]byte, 0, 80), prefix...), uint32(r.getHash()%densityPartitionCount))
}

func (r replicaID) appendName(encoded []byte) []byte {
	return fmt.Appendf(encoded, "o\x00\x00\x00\x00\x00\x00\x00\x01archive/documents/originals/%012x\xff", r.getHash())
}

func (r replicaID) appendVersion(encoded []byte) []byte {
	return byteOrder.AppendUint64(append(encoded, "ballot------"...), uint64(r))
}

func (r replicaID) makeRecordKey() []byte { return r.appendName(r.makePartitionKey("r")) }
func (r replicaID) makeChangeKey() []byte { return r.appendVersion(r.makePartitionKey("c")) }

func (r replicaID) makeBlobKey() []byte {
	return append(r.appendRandom(r.appendName(r.makePartitionKey("")), 0, 2), 0, 0, 0, 0, 0)
}

func (r replicaID) makeRecord() []byte {
	record := r.appendRandom(make([]byte, 0, 264), 1, 4)
	for range 4 {
		record = append(r.appendVersion(r.appendRandom(record, 0, 2)), "fields that are common"...)
	}
	return record
}

func (r replicaID) makeHeader() []byte {
	return r.appendRandom(r.appendVersion(r.appendVersion(make([]byte, 4, 60))), 2, 2)
}

func (r replicaID) buildBatch() *Batch {
	record, header := r.makeRecord(), r.makeHeader()
	batch := &Batch{Operations: make([]Operation, 0, 4)}
	batch.Set(r.makeRecordKey(), record)
	batch.Set(r.makeChangeKey(), r.appendName(make([]byte, 9, 64)))
	if r >= checkpointLagCount {
		batch.Delete((r - checkpointLagCount).makeChangeKey())
	}
	batch.PutBlob(r.makeBlobKey(), header, PreparedBlob{Data: r.appendRandom(make([]byte, 0, 72), 3, 9), Stamp: 1 + uint64(r)/16})
	return batch
}

// storeReplicas looks up the absent record of each replica before it commits it, as an acceptor does.
func storeReplicas(device *Device, storedCount *atomic.Int64, count int) error {
	var pending sync.WaitGroup
	defer pending.Wait()
	for index := range count {
		replica := replicaID(storedCount.Add(1) - 1)
		if value, err := device.Get(replica.makeRecordKey()); value != nil || err != nil {
			return fmt.Errorf("get absent record: value=%x: %w", value, err)
		}
		// A failed commit stops the device, which the next call reports.
		pending.Add(1)
		if err := device.Commit(replica.buildBatch(), func(error) { pending.Done() }); err != nil {
			pending.Done()
			return err
		}
		if index%512 == 0 {
			pending.Wait()
		}
	}
	return nil
}

func readReplicas(device *Device, objectCount, readCount int) error {
	data := make([]byte, 72)
	for range readCount {
		replica := replicaID(rand.IntN(objectCount))
		if value, err := device.Get(replica.makeRecordKey()); value == nil {
			return fmt.Errorf("get record of replica=%d: %w", replica, err)
		}
		_, _, err := device.ReadBlob(replica.makeBlobKey(), 0, func(int) []byte { return data })
		if string(data) != string(replica.appendRandom(make([]byte, 0, 72), 3, 9)) {
			return fmt.Errorf("read blob of replica=%d: data=%x: %w", replica, data, err)
		}
	}
	return nil
}

// processCounters holds zero I/O counters on a system without /proc.
type processCounters struct{ cpuMicroseconds, readBytes, writtenBytes, readCount float64 }

func readProcessCounters() (c processCounters) {
	text, _ := os.ReadFile("/proc/self/io")
	_, _ = fmt.Sscanf(string(text), "rchar: %f\nwchar: %f\nsyscr: %f", &c.readBytes, &c.writtenBytes, &c.readCount)
	usage := getResourceUsage()
	c.cpuMicroseconds = float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
	return c
}

// measureWorkers describes the cost of each of the operationCount operations that all workers perform.
func measureWorkers(b *testing.B, operationCount float64, work func(worker int) error) string {
	before, start := readProcessCounters(), time.Now()
	var workers errgroup.Group
	for worker := range densityWorkerCount {
		workers.Go(func() error { return work(worker) })
	}
	testutil.RequireNoError(b, workers.Wait())
	after := readProcessCounters()
	return fmt.Sprintf("%.0f/s cpu_µs=%.1f reads=%.2f read_bytes=%.0f written_bytes=%.0f", operationCount/time.Since(start).Seconds(),
		(after.cpuMicroseconds-before.cpuMicroseconds)/operationCount, (after.readCount-before.readCount)/operationCount,
		(after.readBytes-before.readBytes)/operationCount, (after.writtenBytes-before.writtenBytes)/operationCount)
}

// waitForCompaction returns once the process has written nothing for several maintenance intervals.
func waitForCompaction() {
	for previous := -1e6; readProcessCounters().writtenBytes > previous+4096; time.Sleep(3 * defaultTuning.maintenanceInterval) {
		previous = readProcessCounters().writtenBytes
	}
}

// BenchmarkDensity prints the cost of writes, with all compaction that they cause, and of uniform reads as a device fills.
func BenchmarkDensity(b *testing.B) {
	device := openTemporaryDevice(b)
	var storedCount atomic.Int64
	for objectCount := densityStageObjectCount; objectCount <= *densityObjectCount; objectCount += densityStageObjectCount {
		writes := measureWorkers(b, densityStageObjectCount, func(worker int) error {
			defer waitForCompaction()
			return storeReplicas(device, &storedCount, densityStageObjectCount/densityWorkerCount)
		})
		reads := measureWorkers(b, densityReadCount, func(int) error {
			return readReplicas(device, objectCount, densityReadCount/densityWorkerCount)
		})
		fmt.Printf("objects=%d disk_bytes=%d peak_rss_mib=%d | put %s | get %s\n",
			objectCount, int(device.Status().UsedBytes)/objectCount, getResourceUsage().Maxrss/1024, writes, reads)
	}
	// Close does not flush the index, so Open replays as much as after a crash.
	testutil.RequireNoError(b, storeReplicas(device, &storedCount, densityReadCount))
	testutil.RequireNoError(b, device.Close())
	start := time.Now()
	device = openDevice(b, device.options)
	b.ReportMetric(time.Since(start).Seconds(), "s/Open")
	testutil.RequireNoError(b, device.Close())
}
