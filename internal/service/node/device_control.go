package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// handleControl serves `ringstore device start` and `stop`.
func (m *deviceManager) handleControl(caller rpc.Peer, request *controlapi.DeviceControl) (*controlapi.DeviceOutcomes, error) {
	m.connection.Environment.LearnFromRoute(caller, catalog.Route{Revision: request.Revision})
	if err := waitForRevision(m.connection.Environment, request.Revision); err != nil {
		return nil, err
	}
	for _, name := range request.Names {
		if m.opener.getMap().FindDeviceByName(m.opener.node, name) == nil {
			return nil, rpc.Errorf(rpc.CodeNotFound, "node_id=%d has no device=%.64q", m.opener.node, name)
		}
	}
	release, err := m.reservations.useReservation(request.ReservationID)
	if err != nil {
		return nil, err
	}
	defer release()
	return &controlapi.DeviceOutcomes{Devices: m.changeDevices(request.Names, request.IsStop)}, nil
}

// changeDevices starts or stops the devices concurrently, and logs each change.
func (m *deviceManager) changeDevices(names []string, isStop bool) []controlapi.DeviceOutcome {
	outcomes := make([]controlapi.DeviceOutcome, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() {
			outcome, err := controlapi.DeviceOutcome{Result: controlapi.DeviceStopped}, error(nil)
			m.restarts.setStopped(name, isStop)
			if isStop {
				err = m.stopDevice(name, func(*device) bool { return true })
			} else {
				outcome, err = m.startDevice(name)
			}
			if err != nil {
				outcome = controlapi.DeviceOutcome{Result: controlapi.DeviceFailed, Error: err.Error()}
				slog.Error("cannot change the state of a device", "name", name, "is_stop", isStop, "error", err)
			} else if outcome.Result != controlapi.DeviceRunning {
				slog.Info("device "+outcome.Result, "name", name, "has_lost_data", outcome.HasLostData)
			}
			outcome.Name = name
			outcomes[index] = outcome
		})
	}
	group.Wait()
	return outcomes
}

// reloadDevices adopts the tables of a validated configuration. It stops the drained devices that they omit, and
// starts every device that is not running. After an error nothing has changed.
func (m *deviceManager) reloadDevices(settings []config.Device) (*controlapi.DeviceOutcomes, error) {
	m.reloadMutex.Lock()
	defer m.reloadMutex.Unlock()
	// The operator may just have added a device, or seen one drained.
	if err := m.syncCatalog(); err != nil {
		slog.Warn("reloading with the cached catalog", "error", err)
	}
	omitted, err := m.checkRunningDevices(settings)
	if err != nil {
		return nil, fmt.Errorf("the configuration was not loaded: %w", err)
	}
	m.mutex.Lock()
	m.settings = settings
	m.mutex.Unlock()
	names := make([]string, len(settings))
	for index, setting := range settings {
		names[index] = setting.Name
	}
	stopped := m.changeDevices(omitted, true)
	return &controlapi.DeviceOutcomes{Devices: slices.Concat(m.changeDevices(names, false), stopped)}, nil
}

// checkRunningDevices refuses settings that would take a needed device offline, and returns the names of those that may stop.
func (m *deviceManager) checkRunningDevices(settings []config.Device) (omitted []string, err error) {
	for _, d := range m.listRunning() {
		name, entry := d.setting.Name, m.opener.getMap().FindDevice(d.ID)
		switch setting, isConfigured := findSetting(settings, name); {
		case setting == d.setting:
		case isConfigured:
			err = errors.Join(err, fmt.Errorf("the table of the running device=%q has changed; run `ringstore device stop` first", name))
		case entry.IsDrained && entry.IsRemoved:
			omitted = append(omitted, name)
		default:
			err = errors.Join(err, fmt.Errorf("the running device=%q has no table and is not drained; restore the table, or first "+
				"run `ringstore device remove` and wait, or `ringstore device stop`", name))
		}
	}
	return omitted, err
}
