package cpuload

import (
	"errors"
	"math"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWindowNeedsConcurrentItemsAndABusyMachine(t *testing.T) {
	const maxLength = 4 * time.Millisecond
	for _, c := range []struct {
		itemCounts  []int
		utilization float64
		expected    time.Duration
	}{
		{nil, 1, 0},
		{[]int{1, 1}, 1, 0},
		{[]int{8}, 0.4, 0},
		{[]int{8}, 0.65, maxLength / 2},
		{[]int{2, 1, 1, 1}, 1, maxLength},
		{[]int{2, 1, 1, 1, 1}, 1, 0},
	} {
		var window Window
		for _, count := range c.itemCounts {
			window.RecordBatch(count)
		}
		if length := window.ComputeLength(maxLength, func() float64 { return c.utilization }); (length - c.expected).Abs() > time.Microsecond {
			t.Errorf("item_counts=%v utilization=%v: length=%v, expected %v", c.itemCounts, c.utilization, length, c.expected)
		}
	}
}

func TestMeterSamplesOnlyWhileItIsRead(t *testing.T) {
	for readErr, expected := range map[error]float64{nil: 0.75, errors.ErrUnsupported: 0} {
		synctest.Test(t, func(t *testing.T) {
			var sampleCount atomic.Int64
			m := meter{readTimes: func() (cpuTimes, error) {
				count := float64(sampleCount.Add(1))
				return cpuTimes{busy: 3 * count, idle: 1000 + count}, readErr
			}}
			for range 2 {
				for range 40 {
					m.getUtilization()
					time.Sleep(sampleInterval / 3)
				}
				if utilization := m.getUtilization(); math.Abs(utilization-expected) > 0.01 {
					t.Errorf("read_error=%v: utilization=%v, expected %v", readErr, utilization, expected)
				}
				previousCount := sampleCount.Load()
				time.Sleep(time.Minute)
				if count := sampleCount.Load() - previousCount; count > 2 || m.utilization.Load() != 0 {
					t.Errorf("idle_sample_count=%d utilization_bits=%x, expected at most 2 and 0", count, m.utilization.Load())
				}
			}
		})
	}
}

func TestLinuxReportsCPUTimes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("CPU times come from /proc/stat")
	}
	if times, err := readSystemTimes(); err != nil || times.busy <= 0 {
		t.Fatalf("times=%+v error=%v, expected a positive busy time", times, err)
	}
}
