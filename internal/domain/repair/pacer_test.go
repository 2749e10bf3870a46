package repair

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

// virtualRuntime serves one task, whose sleeps advance the clock.
type virtualRuntime struct {
	sched.System
	elapsed time.Duration
}

func (r *virtualRuntime) Now() time.Time { return time.Unix(1e9, 0).Add(r.elapsed) }

func (r *virtualRuntime) Sleep(duration time.Duration) { r.elapsed += duration }

func newTestPacer(clientRate float64, countErr error) (*Pacer, *virtualRuntime) {
	runtime := &virtualRuntime{}
	return NewPacer(runtime, PacerOptions{
		CountClientRequests: func() (uint64, error) { return uint64(clientRate * runtime.elapsed.Seconds()), countErr },
		CountDevices:        func() int { return 1 },
	}), runtime
}

func expectDuration(t *testing.T, name string, actual, expected time.Duration) {
	t.Helper()
	if (actual - expected).Abs() > expected/10+loadSampleInterval {
		t.Errorf("%s: virtual_duration=%v, expected about %v", name, actual, expected)
	}
}

func TestStepsYieldToClients(t *testing.T) {
	for _, c := range []struct {
		name       string
		clientRate float64
		countErr   error
		expected   time.Duration
	}{
		{"idle", 0, nil, 10 * time.Second},
		{"light load", halvingRate, nil, 10 * time.Second},
		{"heavy load", (2*StepConcurrency - 1) * halvingRate / 3, nil, 20 * time.Second},
		{"overload", 1e9, nil, 40 * time.Second},
		{"silent node", 1e9, errors.New("no reply"), 10 * time.Second},
	} {
		pacer, runtime := newTestPacer(c.clientRate, c.countErr)
		for range 100 {
			if err := pacer.RunStep(func() error { runtime.Sleep(100 * time.Millisecond); return nil }); err != nil {
				t.Fatal(err)
			}
		}
		expectDuration(t, c.name, runtime.elapsed, c.expected)
	}
}

func TestTransfersFollowTheirMeasuredDuration(t *testing.T) {
	// At this rate, transferPace permits one step at a time.
	const heavyRate = (StepConcurrency - 1) * halvingRate
	for _, c := range []struct {
		name                              string
		clientRate                        float64
		size, deviceCount, bytesPerSecond int
		duration, expected                time.Duration
		isUrgent                          bool
	}{
		{name: "idle", size: 4 << 20, duration: 10 * time.Millisecond, expected: 10 * time.Second},
		{name: "configured limit", size: 4 << 20, bytesPerSecond: 100 << 20, duration: 10 * time.Millisecond, expected: 40 * time.Second},
		{name: "light load", clientRate: halvingRate, size: 4 << 20, duration: 10 * time.Millisecond, expected: 10 * time.Second},
		{name: "heavy load", clientRate: heavyRate, size: 4 << 20, duration: 10 * time.Millisecond, expected: 20 * time.Second},
		{name: "urgent", isUrgent: true, clientRate: heavyRate, size: 4 << 20, duration: 10 * time.Millisecond, expected: 10 * time.Second},
		{name: "congestion", clientRate: heavyRate, size: 4 << 20, duration: time.Second, expected: 2000 * time.Second},
		{name: "two devices", clientRate: heavyRate, size: 4 << 20, deviceCount: 2, duration: time.Second, expected: 1000 * time.Second},
		{name: "small copies", clientRate: heavyRate, size: maxGroupCopySize, duration: 10 * time.Millisecond, expected: 10 * time.Second},
	} {
		pacer, runtime := newTestPacer(c.clientRate, nil)
		pacer.options.CountDevices = func() int { return c.deviceCount }
		if c.bytesPerSecond != 0 {
			pacer.options.Throttle = NewThrottle(runtime, c.bytesPerSecond)
		}
		for range 1000 {
			pacer.SelectLimiter(c.isUrgent).RunTransfer(c.size, func() { runtime.Sleep(c.duration) })
		}
		expectDuration(t, c.name, runtime.elapsed, c.expected)
	}
}

func TestBulkStepsYieldToClients(t *testing.T) {
	for _, c := range []struct {
		name               string
		clientRate         float64
		duration, expected time.Duration
	}{
		{name: "idle", duration: time.Second},
		{name: "short steps", clientRate: 10 * bulkPauseRate, duration: 10 * time.Millisecond, expected: 100 * time.Millisecond},
		{name: "large copies", clientRate: 10 * bulkPauseRate, duration: time.Minute, expected: 10 * maxBulkStepDuration},
		{name: "saturation", clientRate: 1000 * bulkPauseRate, duration: time.Second, expected: maxBulkPause},
	} {
		pacer, runtime := newTestPacer(c.clientRate, nil)
		for range 100 {
			runtime.Sleep(time.Second)
			pacer.PauseAfterBulkStep(c.duration)
		}
		expectDuration(t, c.name, runtime.elapsed, 100*(time.Second+c.expected))
	}
}

func TestRebalanceYieldsMoreThanRepair(t *testing.T) {
	m, partition := catalogtest.NewMap(catalogtest.Options{NodeCount: 6}), ring.MakePartitionID(ring.Hot, 0)
	placement := catalogtest.GetPlacement(m, partition)
	placement.Next = placement.Current
	for isDown, expected := range map[bool]time.Duration{false: 40 * time.Second, true: 25 * time.Second} {
		m := catalogtest.SetNodeDown(m, m.FindDevice(placement.Current[0]).Node, isDown)
		pacer, runtime := newTestPacer((2*StepConcurrency-1)*halvingRate, nil)
		pacer.options.IsReachable = func(m *catalog.Map, device ring.DeviceID) bool { return !m.IsDeviceDown(device) }
		for range 100 {
			if err := pacer.RunPartitionStep(m, placement, func() error { runtime.Sleep(100 * time.Millisecond); return nil }); err != nil {
				t.Fatal(err)
			}
		}
		expectDuration(t, "move", runtime.elapsed, expected)
	}
}
