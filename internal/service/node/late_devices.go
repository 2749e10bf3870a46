package node

import (
	"context"
	"log/slog"
)

// An opening is abandoned as soon as another device has opened, although that one can still fail or hang.
// So a device that opens late stays open until the node has started, and joins a start that has no usable disk.

// lateDevices passes the results of abandoned openings to the start of the node.
type lateDevices struct {
	// opened is closed once all abandoned openings have ended.
	opened chan *device
	// release lets the remaining devices close. They then restart as after a hang.
	release  func()
	released <-chan struct{}
}

func newLateDevices(ctx context.Context) lateDevices {
	ctx, release := context.WithCancel(ctx)
	return lateDevices{opened: make(chan *device), release: release, released: ctx.Done()}
}

// offerDevice reports whether the start has adopted d.
func (l lateDevices) offerDevice(d *device) bool {
	select {
	case l.opened <- d:
		return true
	case <-l.released:
		return false
	}
}

// closeAfter takes the openResult.lateClose of each abandoned opening.
func (l lateDevices) closeAfter(lateCloses []<-chan struct{}) {
	for _, lateClose := range lateCloses {
		<-lateClose
	}
	close(l.opened)
}

// pollLateDevice adopts a late device if one has opened.
func (m *deviceManager) pollLateDevice() bool {
	select {
	case d := <-m.late.opened:
		return m.adoptDevice(d)
	default:
		return false
	}
}

// awaitLateDevice adopts the next late device. It returns false if none remains or ctx ends.
func (m *deviceManager) awaitLateDevice(ctx context.Context, cause error) bool {
	slog.Error("no open device can start; waiting for any that is still opening", "error", cause)
	select {
	case d := <-m.late.opened:
		return m.adoptDevice(d)
	case <-ctx.Done():
		return false
	}
}

func (m *deviceManager) adoptDevice(d *device) bool {
	if d == nil {
		return false
	}
	// finishAbandonedOpen makes the device due, and unlocks it at once.
	_ = m.waitUntilUnlocked(d.setting.Name)
	m.restarts.removeDue(d.setting.Name)
	return m.addRunning(d) == nil
}

// loadInitialServices follows startInitialDisks. While load fails, it repeats that start with one more late device.
func (m *deviceManager) loadInitialServices(ctx context.Context, load func() (*Services, error)) (*Services, error) {
	defer m.late.release()
	for {
		services, err := load()
		if err == nil || !m.awaitLateDevice(ctx, err) {
			return services, err
		}
		if err := m.startInitialDisks(ctx); err != nil {
			return nil, err
		}
	}
}
