package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
)

const (
	testDirectory    = "/data/device"
	firstSegmentPath = testDirectory + "/log/0000000000000001.log"
	walPath          = testDirectory + "/" + walName
)

func permitFormat5() bool { return true }

func buildFaultOptions(filesystem *faultFS) Options {
	return Options{
		Directory: testDirectory, IndexDirectory: "/flash", ClusterID: "cluster", DeviceID: 1, AllowEmpty: true,
		FS: filesystem, Logger: slog.New(slog.DiscardHandler),
		tuning: tuning{
			// The workload wraps the ring twice, and its larger frames go straight to their segments.
			walBytes: 64 << 10, maxWALFrameBytes: 2000, reserveStepBytes: 4 << 10,
			writeBufferBytes: 2 * arenaChunkBytes, minSegmentBytes: 4 << 10, maxInlineBytes: 3, fileThresholdBytes: 2000, containerBytes: 12 << 10,
			sealDelay: 20 * time.Millisecond, maintenanceInterval: time.Millisecond, preparedFileTimeout: time.Minute,
		},
	}
}

// contents maps "value KEY", "header KEY" and "data KEY" to what a device holds.
type contents map[string]string

// expectedContents[n] is the state after the first n workloadBatches.
var workloadBatches, expectedContents = generateWorkload(20)

func generateWorkload(batchCount int) (batches []Batch, states []contents) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	state := contents{}
	states = append(states, contents{})
	generateValue := func(name string, size int) []byte {
		value := make([]byte, size)
		_, _ = source.Read(value)
		state[name] = string(value)
		return value
	}
	for i := range batchCount {
		var batch Batch
		putBlob := func(key string, size int) {
			batch.PutBlob([]byte(key), generateValue("header "+key, 8), PreparedBlob{Data: generateValue("data "+key, size)})
		}
		key, otherKey := fmt.Sprint(random.IntN(4)), fmt.Sprint(random.IntN(4))
		batch.Set([]byte(key), generateValue("value "+key, 200))
		putBlob(key, 800+i%5*300)
		// These blobs stay live, so a segment is removed only after relocation.
		putBlob(fmt.Sprint("permanent", i), 40)
		// This blob alternates between the index and the log.
		putBlob("inline", 2+i%3)
		if i%2 == 0 {
			batch.SetBlobHeader([]byte("inline"), generateValue("header inline", 5))
		}
		if i%3 == 0 {
			batch.Delete([]byte(otherKey))
			batch.DeleteBlob([]byte(otherKey))
			for _, kind := range []string{"value ", "header ", "data "} {
				delete(state, kind+otherKey)
			}
		} else {
			batch.SetBlobHeader([]byte("permanent0"), generateValue("header permanent0", 8))
		}
		batches, states = append(batches, batch), append(states, maps.Clone(state))
	}
	return batches, states
}

// prepareAndCommit passes operations through PrepareBlobs and commits them.
func prepareAndCommit(device *Device, operations ...Operation) error {
	batch := Batch{Operations: slices.Clone(operations)}
	if err := device.PrepareBlobs(&batch); err != nil {
		return err
	}
	return CommitAndWait(sched.System{}, device, &batch)
}

func makePutBatch(key string, data []byte) *Batch {
	return &Batch{Operations: []Operation{{Kind: OperationPutBlob, Key: []byte(key), Blob: PreparedBlob{Data: data}}}}
}

func putBlob(device *Device, key string, data []byte) error {
	return prepareAndCommit(device, Operation{Kind: OperationPutBlob, Key: []byte(key), Blob: PreparedBlob{Data: data}})
}

func waitUntil(description string, condition func() bool) error {
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout waiting until %s", description)
		}
	}
	return nil
}

// runWorkload formats a device, commits workloadBatches and waits for compaction.
func runWorkload(filesystem *faultFS, acknowledgedCount *atomic.Uint64) error {
	return runWorkloadWithOptions(buildFaultOptions(filesystem), acknowledgedCount)
}

func runWorkloadWithOptions(options Options, acknowledgedCount *atomic.Uint64) (err error) {
	device, err := Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, device.Close()) }()
	for _, batch := range workloadBatches {
		if err := prepareAndCommit(device, batch.Operations...); err != nil {
			return err
		}
		acknowledgedCount.Add(1)
	}
	return waitUntil("the first segment is removed", func() bool {
		_, err := options.FS.Stat(firstSegmentPath)
		return err != nil || device.Status().IsOffline
	})
}

func readContents(device *Device) (contents, error) {
	state := contents{}
	iterator, err := device.NewIterator(nil, nil)
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		state["value "+string(iterator.Key())] = string(iterator.Value())
	}
	scanErr := device.ScanBlobs([]KeyRange{{}}, func(key, header []byte, size int) bool {
		data := make([]byte, size)
		if _, _, err = device.ReadBlob(key, 0, func(int) []byte { return data }); err == nil {
			state["header "+string(key)], state["data "+string(key)] = string(header), string(data)
		}
		return err == nil
	})
	return state, errors.Join(err, scanErr, iterator.Close())
}

// verifyRecovery expects that the device opens with exactly a prefix of the workload that includes
// acknowledgedCount batches. It raises acknowledgedCount to the length of that prefix, because
// state that was visible must stay.
func verifyRecovery(filesystem *faultFS, acknowledgedCount *atomic.Uint64) error {
	return verifyRecoveryWithOptions(buildFaultOptions(filesystem), acknowledgedCount)
}

func verifyRecoveryWithOptions(options Options, acknowledgedCount *atomic.Uint64) error {
	device, err := Open(options)
	if err != nil {
		return err
	}
	sequence := device.Status().Sequence
	minSequence := acknowledgedCount.Swap(sequence)
	state, err := readContents(device)
	if device.Status().HasLostData {
		err = errors.Join(err, errors.New("the device reports a loss"))
	}
	if err == nil && (sequence < minSequence || !maps.Equal(state, expectedContents[sequence])) {
		err = fmt.Errorf("wrong contents: sequence=%d acknowledged_count=%d", sequence, minSequence)
	}
	return errors.Join(err, device.Close())
}
