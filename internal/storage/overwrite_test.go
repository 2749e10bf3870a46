package storage

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"ringstore/internal/testing/testutil"
)

// overwriteLoad is what one replica sees of reads and overwrites of Zipf keys, with checkpoints and garbage collection.
type overwriteLoad struct {
	device *Device
	// currentWrites has the number of the last write of each key.
	currentWrites []replicaID
	// history has, for each write, its key and the write that it replaced.
	history []struct{ key, replaced replicaID }
	data    []byte
	pending sync.WaitGroup
}

const (
	overwriteKeyCount = 60_000
	// backgroundLagCount is the number of writes after which a change entry is deleted, and a replaced blob is trashed.
	backgroundLagCount = 250_000
)

func makeVersionedBlobKey(key, write replicaID) []byte {
	return append(write.appendRandom(key.appendName(key.makePartitionKey("")), 0, 2), 0, 0, 0, 0, 0)
}

func (l *overwriteLoad) writeKey(key replicaID) error {
	if _, err := l.device.Peek(key.makeRecordKey()); err != nil {
		return err
	}
	write, replaced := replicaID(len(l.history)), l.currentWrites[key]
	l.history, l.currentWrites[key] = append(l.history, struct{ key, replaced replicaID }{key, replaced}), write
	l.device.EvictBlob(makeVersionedBlobKey(key, replaced))
	record, header := write.makeRecord(), write.makeHeader()
	batch := &Batch{Operations: make([]Operation, 0, 7)}
	batch.Delete(replaced.appendVersion(key.makePartitionKey("c")))
	batch.Set(key.makeRecordKey(), record)
	batch.Set(write.appendVersion(key.makePartitionKey("c")), key.appendName(make([]byte, 9, 64)))
	batch.PutBlob(makeVersionedBlobKey(key, write), header, PreparedBlob{Data: l.data, Stamp: 1 + uint64(write)})
	if write >= backgroundLagCount {
		oldWrite := write - backgroundLagCount
		old := l.history[oldWrite]
		if l.currentWrites[old.key] == oldWrite {
			batch.Delete(oldWrite.appendVersion(old.key.makePartitionKey("c")))
		}
		batch.Set(byteOrder.AppendUint64([]byte("flog"), uint64(write)), old.key.appendName(header))
	}
	// Garbage collection trashes the blobs of a partition together, in the order of their keys.
	if write >= backgroundLagCount && write%backgroundLagCount == 0 {
		var keys []string
		for _, old := range l.history[write-backgroundLagCount : write] {
			keys = append(keys, string(makeVersionedBlobKey(old.key, old.replaced)))
		}
		slices.Sort(keys)
		for chunk := range slices.Chunk(keys, 256) {
			var trash Batch
			for _, key := range chunk {
				trash.SetBlobHeader([]byte(key), header)
			}
			if err := l.commitBatch(&trash); err != nil {
				return err
			}
			l.pending.Wait()
		}
	}
	return l.commitBatch(batch)
}

func (l *overwriteLoad) commitBatch(batch *Batch) error {
	l.pending.Add(1)
	// A failed commit stops the device, which the next call reports.
	err := l.device.Commit(batch, func(error) { l.pending.Done() })
	if err != nil {
		l.pending.Done()
	}
	return err
}

// runOperations makes 22% writes. A third of the reads include the blob.
func (l *overwriteLoad) runOperations(count int) (err error) {
	for index := 0; index < count && err == nil; index++ {
		key := replicaID(math.Pow(overwriteKeyCount, rand.Float64()))
		switch draw := rand.IntN(100); {
		case draw < 22:
			err = l.writeKey(key)
		case draw < 48:
			_, _, _ = l.device.ReadBlob(makeVersionedBlobKey(key, l.currentWrites[key]), 0, func(int) []byte { return l.data[:0] })
			fallthrough
		default:
			_, err = l.device.Peek(key.makeRecordKey())
		}
		if index%128 == 0 {
			l.pending.Wait()
		}
	}
	l.pending.Wait()
	return err
}

// BenchmarkOverwrites measures the index under a sustained mix. It reads no blob bytes. Run it with -benchtime 1x.
func BenchmarkOverwrites(b *testing.B) {
	const operationCount = 10 * backgroundLagCount
	l := &overwriteLoad{device: openTemporaryDevice(b), currentWrites: make([]replicaID, overwriteKeyCount), data: make([]byte, 4096)}
	for key := range replicaID(overwriteKeyCount) {
		testutil.RequireNoError(b, l.writeKey(key))
		if key%128 == 0 {
			l.pending.Wait()
		}
	}
	testutil.RequireNoError(b, l.runOperations(4*backgroundLagCount))
	reportCPU(b, "cpu-µs/op", operationCount, func() { testutil.RequireNoError(b, l.runOperations(operationCount)) })
	b.ReportMetric(float64(getResourceUsage().Maxrss/1024), "peak-MiB")
}
