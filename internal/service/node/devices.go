package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

const (
	failureCheckInterval = 250 * time.Millisecond
	startRetryDelay      = 250 * time.Millisecond
	catalogSyncTimeout   = 15 * time.Second
	// deviceLockTimeout bounds the wait for a device that is starting or closing.
	deviceLockTimeout = time.Minute
)

// device is one incarnation of a device, from the opening of its directory to its closing.
type device struct {
	register.Disk
	store   *storage.Device
	setting config.Device
	// isResumed means that the device continues the incarnation of an earlier opening.
	isResumed bool
}

// deviceManager opens and closes the devices of a running node.
type deviceManager struct {
	connection *member.Connection
	opener     deviceOpener
	// syncCatalog returns nil once the catalog contains every change committed before the call.
	syncCatalog func() error
	// disks and services are set before the first request.
	disks    *DiskSet
	services *Services
	// hasStarted means that startInitialDisks has succeeded.
	hasStarted atomic.Bool
	late       lateDevices
	// reloadMutex orders the reloads.
	reloadMutex  sync.Mutex
	reservations stopReservations

	mutex sync.Mutex
	// settings holds the [[device]] tables of the latest valid configuration.
	settings []config.Device
	running  map[string]*device
	// locks holds a semaphore for each name. It is held throughout a start, and from a stop until the Store has closed.
	// So no incarnation starts while an earlier one can still commit.
	locks    map[string]*sched.Semaphore
	isClosed bool
	restarts restartSet
}

// openDevices fails only if no device opens. allowEmpty does not apply to later starts.
func openDevices(
	ctx context.Context, connection *member.Connection, settings config.Node, evidence *evidenceSet, allowEmpty bool,
) (*deviceManager, error) {
	m := &deviceManager{
		connection: connection, settings: settings.Devices, running: map[string]*device{}, locks: map[string]*sched.Semaphore{},
	}
	m.opener = deviceOpener{
		getMap: connection.Follower.Current, node: ring.NodeID(connection.Credentials.Peer().ID),
		openTimeout: diskStallTimeout, stallTimeout: diskStallTimeout,
		mountPoints: new(sync.Map), evidence: evidence, indexPool: new(storage.IndexPool),
		memoryBytes: cmp.Or(settings.IndexMemoryBytes, storage.DefaultMemoryBytes) / int64(len(settings.Devices)),
		// A failed device needs a new incarnation, which only a started node with controllers can obtain.
		mustStayOpen: func() bool { return ctx.Err() == nil && (!m.hasStarted.Load() || !connection.Follower.IsConnected()) },
	}
	m.syncCatalog = func() error {
		// Sync fails at once until the follower has reconnected.
		for deadline := time.Now().Add(catalogSyncTimeout); ; time.Sleep(startRetryDelay) {
			if err := connection.Follower.Sync(); !controlapi.IsControllerBusy(err) || time.Now().After(deadline) {
				return err
			}
		}
	}
	return m, m.openInitialDevices(ctx, allowEmpty)
}

func (m *deviceManager) openInitialDevices(ctx context.Context, allowEmpty bool) error {
	m.late = newLateDevices(ctx)
	initial := m.opener
	initial.allowEmpty, initial.offerLateDevice = allowEmpty, m.late.offerDevice
	var lateCloses []<-chan struct{}
	opened, err := initial.openAll(ctx, m.listSettings(), func(name string, lateClose <-chan struct{}) {
		lateCloses = append(lateCloses, lateClose)
		// No other task takes a lock yet.
		unlock, _ := m.lockDevice(name)
		go m.finishAbandonedOpen(name, lateClose, unlock)
	})
	go m.late.closeAfter(lateCloses)
	for _, d := range opened {
		m.running[d.setting.Name] = d
	}
	return err
}

// listRunning returns the devices in the order of their IDs.
func (m *deviceManager) listRunning() []*device {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.SortedFunc(maps.Values(m.running), func(a, b *device) int { return int(a.ID) - int(b.ID) })
}

func (m *deviceManager) findRunning(name string) *device {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.running[name]
}

func (m *deviceManager) removeRunning(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.running, name)
}

func (m *deviceManager) listSettings() []config.Device {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.settings
}

// startInitialDisks is StartDisks. It waits for the controllers and one disk until ctx ends, and closes the devices that do not start.
func (m *deviceManager) startInitialDisks(ctx context.Context) error {
	m.hasStarted.Store(false)
	if m.disks == nil {
		m.disks = newDiskSet(m.connection.Environment, m.listRunning()[0].ID)
	}
	for {
		err := m.startRunningDevices(ctx)
		isDiskError := errors.As(err, new(allDisksError))
		var shouldRetry bool
		switch {
		case isStartRetryable(err):
			slog.Warn("waiting for the controllers or a disk", "error", err)
			shouldRetry = sched.SleepContext(ctx, startRetryDelay)
			if isDiskError {
				m.pollLateDevice()
			}
		case isDiskError:
			shouldRetry = m.awaitLateDevice(ctx, err)
		}
		if !shouldRetry {
			return err
		}
	}
}

// startRunningDevices is one attempt of startInitialDisks. It replaces the disks of earlier attempts.
func (m *deviceManager) startRunningDevices(ctx context.Context) error {
	var opened []register.Disk
	acknowledgers := map[ring.DeviceID]func(){}
	for _, d := range m.listRunning() {
		m.disks.removeDisk(d.ID)
		opened, acknowledgers[d.ID] = append(opened, d.Disk), d.acknowledgeLoss
	}
	started, err := m.disks.startDisks(m.connection.Client, opened)
	if err != nil {
		return err
	}
	for _, disk := range started {
		m.disks.addDisk(disk)
	}
	if err := m.disks.acknowledgeLosses(ctx, acknowledgers, m.pollLateDevice); err != nil {
		return err
	}
	m.closeOmittedDevices()
	m.hasStarted.Store(true)
	return nil
}

// closeOmittedDevices closes the devices that m.disks lacks. The node does not serve requests yet.
func (m *deviceManager) closeOmittedDevices() {
	for _, d := range m.listRunning() {
		if slices.ContainsFunc(m.disks.ListDisks(), func(disk register.Disk) bool { return disk.ID == d.ID }) {
			continue
		}
		slog.Error("a device did not start", "device", d.ID, "directory", d.setting.Directory)
		m.removeRunning(d.setting.Name)
		// No other task takes a lock yet.
		unlock, _ := m.lockDevice(d.setting.Name)
		go m.closeStore(d, unlock, !d.hasFailed())
	}
}

func isStartRetryable(err error) bool {
	return controlapi.IsControllerBusy(err) || errors.Is(err, storage.ErrStalled)
}

// acknowledgeLoss follows the controllers' record of the start. A device that fails here is offline, and reports its loss again.
func (d *device) acknowledgeLoss() {
	if err := d.store.AcknowledgeLoss(); err != nil {
		slog.Error("cannot acknowledge the loss of data", "directory", d.setting.Directory, "error", err)
	}
}

// closeStore blocks while the disk hangs. The device then restarts if it had stalled, or if repeatsStart.
func (m *deviceManager) closeStore(d *device, unlock func(), repeatsStart bool) {
	defer unlock()
	err := d.store.Close()
	d.store.WaitUntilClosed()
	if repeatsStart || errors.Is(err, storage.ErrStalled) {
		m.restarts.markDue(d.setting.Name)
	}
	slog.Info("device closed", "name", d.setting.Name, "directory", d.setting.Directory, "error", err)
}

func (m *deviceManager) lockDevice(name string) (unlock func(), _ error) {
	m.mutex.Lock()
	if m.locks[name] == nil {
		m.locks[name] = sched.NewSemaphore(sched.System{}, 1)
	}
	lock := m.locks[name]
	m.mutex.Unlock()
	if !lock.Acquire(1, time.Now().Add(deviceLockTimeout)) {
		return nil, fmt.Errorf("the device is still starting or closing after timeout=%v; if its disk hangs, detach the disk and repeat",
			deviceLockTimeout)
	}
	return func() { lock.Release(1) }, nil
}

// stopDevice returns nil once the node holds no file of the device open. It stops only a running device for which isSelected holds.
func (m *deviceManager) stopDevice(name string, isSelected func(*device) bool) error {
	unlock, err := m.lockDevice(name)
	if err != nil {
		return err
	}
	d := m.findRunning(name)
	if d == nil || !isSelected(d) {
		unlock()
		return nil
	}
	m.removeRunning(name)
	go func() {
		m.services.RemoveDisk(m.disks, d.ID)
		m.closeStore(d, func() {
			m.recordClosedPosition(d)
			unlock()
		}, (d.isResumed || m.isDeclaredLost(d)) && !d.hasFailed())
	}()
	return m.waitUntilUnlocked(name)
}

func (m *deviceManager) waitUntilUnlocked(name string) error {
	unlock, err := m.lockDevice(name)
	if err == nil {
		unlock()
	}
	return err
}

func (d *device) hasFailed() bool { return d.store.Status().IsOffline }

// isDeclaredLost holds for a device that was cut off or paused when an operator declared it lost. Its restart refills it.
func (m *deviceManager) isDeclaredLost(d *device) bool {
	return isDeclaredLost(m.opener.getMap(), d.ID)
}

// closeFailedDevices lets the operator unmount a disk that an I/O error has taken offline, and restarts a hung
// one that answers again. It returns when ctx ends.
func (m *deviceManager) closeFailedDevices(ctx context.Context) {
	for sched.SleepContext(ctx, failureCheckInterval) {
		for _, name := range m.restarts.takeDue() {
			go m.restartDevice(name)
		}
		mustStop := func(d *device) bool {
			return d.hasFailed() || m.isDeclaredLost(d) || d.isResumed && m.connection.Follower.IsConnected()
		}
		for _, d := range m.listRunning() {
			if !mustStop(d) {
				continue
			}
			go func() {
				if err := m.stopDevice(d.setting.Name, mustStop); err != nil {
					slog.Error("a failed device has not closed", "name", d.setting.Name, "error", err)
				}
			}()
		}
	}
}

// startDevice gives the device a new incarnation, unless it is running.
func (m *deviceManager) startDevice(name string) (outcome controlapi.DeviceOutcome, _ error) {
	if err := m.stopDevice(name, (*device).hasFailed); err != nil {
		return outcome, err
	}
	unlock, err := m.lockDevice(name)
	if err != nil {
		return outcome, err
	}
	return m.startLockedDevice(name, unlock)
}

// startLockedDevice calls unlock once the device runs, or else once the node holds none of its files open.
func (m *deviceManager) startLockedDevice(name string, unlock func()) (outcome controlapi.DeviceOutcome, _ error) {
	if m.findRunning(name) != nil {
		unlock()
		return controlapi.DeviceOutcome{Result: controlapi.DeviceRunning}, nil
	}
	opened := m.openConfiguredDevice(name)
	d, err := opened.device, opened.err
	if opened.lateClose != nil {
		go m.finishAbandonedOpen(name, opened.lateClose, unlock)
		return outcome, err
	}
	if err != nil {
		unlock()
		return outcome, err
	}
	if err = m.services.AddDisk(m.disks, m.connection.Client, d.Disk); err == nil {
		d.acknowledgeLoss()
		err = m.addRunning(d)
	}
	if err != nil {
		go m.closeStore(d, unlock, errors.Is(err, storage.ErrStalled))
		return outcome, err
	}
	defer unlock()
	entry := m.connection.Follower.Current().FindDevice(d.ID)
	return controlapi.DeviceOutcome{Result: controlapi.DeviceStarted, HasLostData: entry.LostIncarnation == entry.Incarnation}, nil
}

func (m *deviceManager) openConfiguredDevice(name string) openResult {
	setting, isConfigured := findSetting(m.listSettings(), name)
	if !isConfigured {
		err := errors.New("the node has loaded no [[device]] table with this name; add one to its configuration file and reload the node")
		return openResult{err: err}
	}
	return m.opener.openUnlessStalled(setting)
}

func findSetting(settings []config.Device, name string) (setting config.Device, found bool) {
	if index := slices.IndexFunc(settings, func(other config.Device) bool { return other.Name == name }); index >= 0 {
		return settings[index], true
	}
	return setting, false
}

func (m *deviceManager) addRunning(d *device) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return errors.New("the node is stopping")
	}
	m.running[d.setting.Name] = d
	return nil
}

// close closes the running devices.
func (m *deviceManager) close() (err error) {
	m.mutex.Lock()
	m.isClosed = true
	m.mutex.Unlock()
	for _, d := range m.listRunning() {
		err = errors.Join(err, d.store.Close())
	}
	return err
}
