package register

import (
	"ringstore/internal/cluster/ring"
)

// LoadDisk loads the replicas of a device that starts while s runs. serve makes s answer for them, and begins their
// recovery. The Map must contain the incarnation of disk, and s must not serve an earlier one.
func (s *Server) LoadDisk(disk Disk) (serve func(), err error) {
	d, err := openDevice(s.environment.Runtime, disk, s.environment.Maps.Current())
	if err != nil {
		return nil, err
	}
	d.isAdded = true
	// runMonitor may have passed the event of this start already.
	for _, r := range d.replicas {
		r.awaitedVersion = r.highest
	}
	return func() {
		s.stoppedDevices.RemoveValue(d.ID)
		s.devices.SetValue(d.ID, d)
		s.resumeRecovery()
	}, nil
}

// RemoveDisk refuses further requests to a device, and finishes the proposals that it coordinates. The caller then closes
// its Store. A task that is still running holds the replicas of this incarnation, and so reaches only that Store.
func (s *Server) RemoveDisk(id ring.DeviceID) {
	if d := s.devices.RemoveValue(id); d != nil {
		d.isRemoved.Store(true)
		s.stoppedDevices.SetValue(id, d.copyPromises())
		s.retireCoordinators(d.listReplicas(holdsBallot))
	}
}

// CountInitialRecoveries is Statistics.RecoveringCount without the devices of LoadDisk.
func (s *Server) CountInitialRecoveries() (count int) {
	for _, r := range s.listRecovering() {
		if !r.device.isAdded {
			count++
		}
	}
	return count
}

// resumeRecovery follows a change that has made a replica recover.
func (s *Server) resumeRecovery() {
	if wasRecovered := s.isRecovered.Swap(false); wasRecovered {
		s.environment.Runtime.Go(s.runRecovery)
	}
}

// recordRecoveredDevices tells the evidence of each device without a recovering replica that its whole disk is current.
func (s *Server) recordRecoveredDevices() {
	for _, d := range s.devices.ListValues() {
		if !d.Continuity.IsCurrent() && len(d.listReplicas(isRecovering)) == 0 {
			d.Continuity.RecordRecovery(d.Incarnation)
		}
	}
}
