package repair

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/base/sched"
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
	return NewPacer(NewThrottle(runtime, DefaultBytesPerSecond), func() (uint64, error) {
		return uint64(clientRate * runtime.elapsed.Seconds()), countErr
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
		{"heavy load", (2*StepConcurrency - 1) * halvingRate, nil, 20 * time.Second},
		{"overload", 1e9, nil, 10 * time.Second * (1 / minConcurrency)},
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

func TestOnlyDefaultByteLimitIsLiftedWhileIdle(t *testing.T) {
	for _, c := range []struct {
		name         string
		clientRate   float64
		isLimitFixed bool
		expected     time.Duration
	}{
		{"idle", 0, false, 0},
		{"configured limit", 0, true, 10 * time.Second},
		{"light load", halvingRate, false, 10 * time.Second},
		{"overload", 1e9, false, 10 * time.Second * (1 / minConcurrency)},
	} {
		pacer, runtime := newTestPacer(c.clientRate, nil)
		pacer.IsLimitFixed = c.isLimitFixed
		for range 100 {
			pacer.WaitForBudget(DefaultBytesPerSecond / 10)
		}
		expectDuration(t, c.name, runtime.elapsed, c.expected)
	}
}

func TestRebalanceYieldsMoreThanRepair(t *testing.T) {
	m, partition := catalogtest.NewMap(catalogtest.Options{NodeCount: 6}), ring.MakePartitionID(ring.Hot, 0)
	placement := catalogtest.GetPlacement(m, partition)
	placement.Next = placement.Current
	for isDown, expected := range map[bool]time.Duration{false: 40 * time.Second, true: 20 * time.Second} {
		m := catalogtest.SetNodeDown(m, m.FindDevice(placement.Current[0]).Node, isDown)
		pacer, runtime := newTestPacer((2*StepConcurrency-1)*halvingRate, nil)
		for range 100 {
			if err := pacer.RunPartitionStep(m, placement, func() error { runtime.Sleep(100 * time.Millisecond); return nil }); err != nil {
				t.Fatal(err)
			}
		}
		expectDuration(t, "move", runtime.elapsed, expected)
	}
}
