package node

import (
	"errors"
	"fmt"
	"log/slog"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// A device whose disk has hung normally starts again with a new incarnation. While the node reaches no leader, it resumes
// the earlier one instead. That is safe because this process knows the last commit of the closed store, so it needs no
// controller to recognize an old disk. The device starts again once a leader is back, which has its blobs surveyed.

// resumeDisk returns opened in the incarnation of closed, the position at which this process closed its Store. It
// fails if the disk may lack a commit of that Store, or if the controllers have answered another start since. An
// unanswered one may have issued an incarnation, but no disk holds that, and a request that names it is refused.
func (s *DiskSet) resumeDisk(opened register.Disk, closed controlapi.DevicePosition) (register.Disk, error) {
	found, err := readDisk(opened)
	if err != nil {
		return opened, err
	}
	disk, actual, expected := found.Disk, getPosition(found.Disk), closed.Position
	switch {
	case s.findServedIncarnation(closed.Device) != expected.Incarnation:
		return disk, fmt.Errorf("another start may have superseded incarnation=%d", expected.Incarnation)
	case isDeclaredLost(s.environment.Maps.Current(), closed.Device):
		return disk, errors.New("the device is declared lost")
	case actual.Device != closed.Device || disk.Incarnation != expected.Incarnation || actual.Position.Sequence < expected.Sequence:
		return disk, fmt.Errorf("the disk has position=%+v, expected %+v", actual, closed)
	case disk.Store.Status().HasLostData:
		return disk, errors.New("the disk has lost data")
	}
	if _, err := findCorruptCopies(s.environment.Runtime, disk); err != nil {
		return disk, err
	}
	disk.Blobs = blob.NewDevice(disk.ID, disk.Incarnation, disk.Store)
	return disk, nil
}

// recordClosedPosition follows the closing of a device that has served.
func (m *deviceManager) recordClosedPosition(d *device) {
	disk := d.Disk
	disk.Incarnation = m.disks.findServedIncarnation(d.ID)
	m.restarts.closedPositions.Store(d.setting.Name, getPosition(disk))
}

// resumeLockedDevice is startLockedDevice for a node without a leader. A device that cannot resume stays due for a start.
func (m *deviceManager) resumeLockedDevice(name string, unlock func()) {
	if m.findRunning(name) != nil {
		unlock()
		return
	}
	closed, mayResume := m.restarts.closedPositions.LoadAndDelete(name)
	if !mayResume {
		unlock()
		m.restarts.markDue(name)
		return
	}
	opened := m.openConfiguredDevice(name)
	d, err := opened.device, opened.err
	switch {
	case opened.lateClose != nil:
		m.restarts.closedPositions.Store(name, closed)
		go m.finishAbandonedOpen(name, opened.lateClose, unlock)
	case err != nil:
		unlock()
		m.restarts.markDue(name)
	default:
		if err = m.serveResumedDevice(d, closed.(controlapi.DevicePosition)); err == nil {
			unlock()
			slog.Info("device resumed without the controllers after its disk had hung", "name", name)
			return
		}
		go m.closeStore(d, unlock, true)
	}
	slog.Error("a device whose disk had hung waits for the controllers", "name", name, "error", err)
}

func (m *deviceManager) serveResumedDevice(d *device, closed controlapi.DevicePosition) error {
	disk, err := m.disks.resumeDisk(d.Disk, closed)
	if err == nil {
		err = m.services.addStartedDisk(m.disks, disk)
	}
	if err != nil {
		return err
	}
	d.isResumed = true
	return m.addRunning(d)
}
