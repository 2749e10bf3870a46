package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// simulatedDisk serves operations of serviceTime, channelCount at once, in virtual time.
type simulatedDisk struct {
	scheduler       *ioScheduler
	channels        chan struct{}
	serviceTime     time.Duration
	operationCounts [priorityCount]atomic.Int64
}

func newSimulatedDisk(channelCount int, serviceTime time.Duration) *simulatedDisk {
	return &simulatedDisk{scheduler: &newEnvironment(Options{}).disk, channels: make(chan struct{}, channelCount), serviceTime: serviceTime}
}

func (d *simulatedDisk) runOperation(priority Priority) {
	defer d.scheduler.endOperation(d.scheduler.beginOperation(priority, directio.BlockBytes))
	d.channels <- struct{}{}
	time.Sleep(d.serviceTime)
	<-d.channels
	d.operationCounts[priority].Add(1)
}

// runLoad runs 16 tasks of each priority, and one client unless clientInterval is zero. It returns the client's highest latency.
func (d *simulatedDisk) runLoad(duration, clientInterval time.Duration, priorities ...Priority) (maxLatency time.Duration) {
	var tasks sync.WaitGroup
	start := time.Now()
	for _, priority := range slices.Repeat(priorities, 16) {
		tasks.Go(func() {
			for time.Since(start) < duration {
				d.runOperation(priority)
			}
		})
	}
	for ; clientInterval > 0 && time.Since(start) < duration; time.Sleep(clientInterval) {
		operationStart := time.Now()
		d.runOperation(PriorityClient)
		if operationStart.Sub(start) > duration/10 {
			maxLatency = max(maxLatency, time.Since(operationStart))
		}
	}
	tasks.Wait()
	return maxLatency
}

func TestSchedulerSharesDiskByPriority(t *testing.T) {
	const hardDiskTime, flashTime = 10 * time.Millisecond, 100 * time.Microsecond
	for name, testCase := range map[string]struct {
		channelCount                int
		serviceTime, clientInterval time.Duration
		priority                    Priority
		// The shares are of the disk's capacity.
		minShare, maxShare float64
	}{
		"idle hard disk":           {channelCount: 1, serviceTime: hardDiskTime, priority: PriorityMaintenance, minShare: 0.95, maxShare: 1.1},
		"urgent on hard disk":      {1, hardDiskTime, 4 * hardDiskTime, PriorityUrgent, 0.7, 0.9},
		"repair on hard disk":      {1, hardDiskTime, 4 * hardDiskTime, PriorityRepair, 0.25, 0.45},
		"maintenance on hard disk": {1, hardDiskTime, 4 * hardDiskTime, PriorityMaintenance, 0.05, 0.125},
		"saturated hard disk":      {1, hardDiskTime, time.Nanosecond, PriorityRepair, 0.2, 0.3},
		"maintenance on flash":     {8, flashTime, 4 * flashTime, PriorityMaintenance, 0.9, 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const serviceCount = 3000
				disk := newSimulatedDisk(testCase.channelCount, testCase.serviceTime)
				maxLatency := disk.runLoad(serviceCount*testCase.serviceTime, testCase.clientInterval, testCase.priority)
				share := float64(disk.operationCounts[testCase.priority].Load()) / float64(serviceCount*testCase.channelCount)
				if share < testCase.minShare || share > testCase.maxShare || maxLatency > 2*testCase.serviceTime {
					t.Errorf("share=%.3f max_latency=%v, expected the bounds of %+v and two service times", share, maxLatency, testCase)
				}
			})
		})
	}
}

func TestRepairStartsSlowlyOnDiskThatWasIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = 10 * time.Millisecond
		disk := newSimulatedDisk(1, serviceTime)
		disk.runLoad(time.Second, 0, PriorityMaintenance)
		disk.runLoad(time.Second, 4*serviceTime)
		var repairs sync.WaitGroup
		repairs.Go(func() { disk.runLoad(serviceTime, 0, PriorityRepair) })
		synctest.Wait()
		start := time.Now()
		disk.runOperation(PriorityClient)
		if latency := time.Since(start); latency > 2*serviceTime {
			t.Errorf("latency=%v, expected two service times", latency)
		}
		repairs.Wait()
	})
}

func TestSchedulerServesUrgentWorkFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newSimulatedDisk(1, 10*time.Millisecond)
		disk.runLoad(30*time.Second, 40*time.Millisecond, PriorityUrgent, PriorityRepair)
		urgentCount, repairCount := disk.operationCounts[PriorityUrgent].Load(), disk.operationCounts[PriorityRepair].Load()
		if repairCount > urgentCount/20 {
			t.Errorf("urgent_count=%d repair_count=%d, expected at most 1/20", urgentCount, repairCount)
		}
	})
}

func TestBackgroundBatchSharesWriteOfClient(t *testing.T) {
	var frameCount atomic.Int64
	options := buildFaultOptions(newFaultFS())
	options.tuning.sealDelay, options.ObserveCommit = time.Hour, func(time.Duration, int) { frameCount.Add(1) }
	device := openDevice(t, options)
	var batch Batch
	batch.Set([]byte("key"), []byte("value"))
	results := make(chan error, 1)
	commitInBackground := func(lastClientTime time.Time) {
		device.committer.mutex.Lock()
		device.committer.lastClientTime = lastClientTime
		device.committer.mutex.Unlock()
		testutil.RequireNoError(t, WithPriority(device, PriorityMaintenance).Commit(&batch, func(err error) { results <- err }))
	}

	commitInBackground(time.Now().Add(time.Hour))
	time.Sleep(20 * time.Millisecond)
	testutil.RequireNoError(t, CommitAndWait(sched.System{}, device, &batch))
	testutil.RequireNoError(t, <-results)
	if count, sequence := frameCount.Load(), device.Status().Sequence; count != 1 || sequence != 2 {
		t.Errorf("frame_count=%d sequence=%d, expected 1 and 2", count, sequence)
	}
	// The timer ends a deferral, and so does Close.
	commitInBackground(time.Now())
	testutil.RequireNoError(t, <-results)
	commitInBackground(time.Now().Add(time.Hour))
	testutil.RequireNoError(t, device.Close())
	testutil.RequireNoError(t, <-results)
}

func TestLargeFramesTakeWALUntilLoadIsBulk(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning = defaultTuning
	// The budget is its burst alone, and no write-behind is due before the ring holds that.
	options.tuning.largeFrameByteRate, options.tuning.walBytes, options.tuning.sealDelay = 1, 16<<20, time.Hour
	device, expected := openDevice(t, options), contents{}
	defer device.Close()
	const blobBytes = 300 << 10
	for index := range largeFrameBurstBytes/blobBytes + 1 {
		key, data := fmt.Sprint(index), bytes.Repeat([]byte{byte(index)}, blobBytes)
		testutil.RequireNoError(t, putBlob(device, key, data))
		expected["data "+key] = string(data)
		if isPending := device.space.pendingBytes.Load() > 0; isPending != (index < largeFrameBurstBytes/blobBytes) {
			t.Fatalf("index=%d: is_pending=%v, expected only the frames within the budget to be pending", index, isPending)
		}
		var image *faultFS
		filesystem.runLocked(func() { image = filesystem.cloneAfterPowerLoss(selectNone) })
		recovered := openDevice(t, buildFaultOptions(image))
		expectContents(t, device, expected)
		expectContents(t, recovered, expected)
		testutil.RequireNoError(t, recovered.Close())
	}
}
