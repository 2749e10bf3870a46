package loadsignal

import (
	"testing"
	"time"
)

func TestDelayWeightsAPauseByItsDuration(t *testing.T) {
	// A process that runs for 20 ms of each 100 ms makes a random arrival wait for 32 ms on average.
	m := NewMonitor(1)
	for range 50 {
		m.RecordDelay(0, 10*time.Millisecond)
		m.RecordDelay(80*time.Millisecond, 10*time.Millisecond)
	}
	if mean, _ := m.meter.sum.takeMean(); mean < 30*time.Millisecond || mean > 42*time.Millisecond {
		t.Errorf("mean=%v, expected 30 to 42 ms", mean)
	}
	for range 100 {
		m.RecordDelay(0, probeInterval)
	}
	if delay := m.Delay(); delay > 100*time.Microsecond {
		t.Errorf("delay=%v after 2 s without a wait", delay)
	}
}

func TestNilMonitorReportsNoLoad(t *testing.T) {
	var m *Monitor
	m.RecordClientRequest()
	if m.Delay() != 0 || m.DiskDelay(1) != 0 || m.IsShedding() || m.ShedsGateway() || m.IsDelayed(1) ||
		m.FindLevel(Address{Node: 1, Device: 1}) != LevelNone || m.ListSlowness() != nil {
		t.Error("a nil Monitor reports load")
	}
}
