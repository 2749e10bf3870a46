package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/continuity"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	revisionPollInterval = 5 * time.Millisecond
	maxStartAttemptCount = 4
)

// Each of these keys holds a big-endian incarnation.
var (
	// incarnationKey holds that of the device's latest start.
	incarnationKey = []byte{storage.PrefixNode, 'i'}
	// stoppedKey holds the latest one that stopped serving on this disk. No copy from while it served has that value.
	stoppedKey = []byte{storage.PrefixNode, 's'}
	// currentKey holds the latest one that stopped while continuity.Evidence.IsCurrent held.
	currentKey = []byte{storage.PrefixNode, 'c'}
)

// restoreEpochKey holds the encodeRestoreEpoch of the latest stop.
var restoreEpochKey = []byte{storage.PrefixNode, 'b'}

// encodeRestoreEpoch returns the big-endian epoch of the latest restore in m, or nil if there is none.
func encodeRestoreEpoch(m *catalog.Map) []byte {
	if m.GetRestoreEpoch() == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, uint64(m.GetRestoreEpoch()))
}

// ErrSuperseded means that another process has started a device of this node.
var ErrSuperseded = errors.New("another process has started with the identity of this node")

// DiskSet is the started devices of one process. It follows the rules of package sched, so Run and the seeded
// simulation share it.
type DiskSet struct {
	// versionedBuckets has the catalog.BucketID of each bucket whose versioning an EvidenceRecorder has seen.
	versionedBuckets sync.Map

	environment catalog.Environment
	witness     *witness
	disks       ring.DeviceTable[register.Disk]
	// owned holds the latest incarnation of each device that this process has started, also after the device has
	// stopped. It lacks a device whose latest start has not succeeded.
	owned ring.DeviceTable[controlapi.DevicePosition]
	// unanswered holds the entry that owned had before a start without a reply. The controllers may have issued a later
	// incarnation to that request, which therefore does not show another process.
	unanswered ring.DeviceTable[controlapi.DevicePosition]
	formerKeys masterKeyHistory
}

func newDiskSet(environment catalog.Environment, firstDevice ring.DeviceID) *DiskSet {
	return &DiskSet{environment: environment, witness: newWitness(environment, environment.Maps.Current().FindDevice(firstDevice).Node)}
}

// findServedIncarnation returns the latest incarnation in which this process has served the device, or 0 if it knows of a later one.
func (s *DiskSet) findServedIncarnation(id ring.DeviceID) catalog.Incarnation {
	return max(s.owned.FindValue(id).Position.Incarnation, s.unanswered.FindValue(id).Position.Incarnation)
}

// ListDisks returns the disks that the process serves. The caller must not modify the result.
func (s *DiskSet) ListDisks() []register.Disk { return s.disks.ListValues() }

func (s *DiskSet) addDisk(disk register.Disk) {
	s.disks.SetValue(disk.ID, disk)
	if s.unanswered.FindValue(disk.ID).Position.Incarnation != disk.Incarnation {
		s.owned.SetValue(disk.ID, getPosition(disk))
	}
	s.witness.forgetAnnouncements()
}

// removeDisk makes the node a witness of the last position of the disk.
func (s *DiskSet) removeDisk(id ring.DeviceID) {
	if disk := s.disks.RemoveValue(id); disk.Store != nil {
		s.witness.addPositions([]controlapi.DevicePosition{getPosition(disk)})
		s.witness.forgetAnnouncements()
	}
}

// foundDisk is a disk with what its previous process has left on it.
type foundDisk struct {
	register.Disk
	isStopped, wasCurrent bool
	restoreEpoch          []byte
	recoveryEpoch         []byte
	// hasCorruptCopies means that the quarantine of the disk is not empty.
	hasCorruptCopies bool
	witnessed        []controlapi.DevicePosition
	masterKey        catalog.MasterKeyID
	evidence         []catalog.BucketEvidence
}

// StartDisks obtains a new incarnation for each of opened, which need only ID, Store and Continuity. It omits a disk that
// fails or hangs. After rpc.CodeUnavailable the caller may try again.
//
// The controller compares each log position with the last one that it or a peer has recorded. A device votes only after
// the controller knows that its disk holds the new incarnation, so that any earlier image of the disk is recognized as old.
func StartDisks(environment catalog.Environment, controller *controlapi.Client, opened []register.Disk) (*DiskSet, error) {
	s := newDiskSet(environment, opened[0].ID)
	started, err := s.startDisks(controller, opened)
	if err != nil {
		return nil, err
	}
	for _, disk := range started {
		s.addDisk(disk)
	}
	return s, nil
}

// startDisks is StartDisks, but does not add its result to s.
func (s *DiskSet) startDisks(controller *controlapi.Client, opened []register.Disk) ([]register.Disk, error) {
	for attemptCount := 1; ; attemptCount++ {
		disks, err := s.obtainIncarnations(controller, opened)
		if err != nil {
			return nil, err
		}
		// The delayed request of a killed process may have superseded the incarnations.
		err = controller.ConfirmDevices(listPositions(disks))
		if rpc.GetCode(err) != rpc.CodeConflict || attemptCount == maxStartAttemptCount {
			return disks, err
		}
		opened = disks
	}
}

// obtainIncarnations returns the disks that durably hold a new incarnation, which is not yet confirmed.
func (s *DiskSet) obtainIncarnations(controller *controlapi.Client, opened []register.Disk) (disks []register.Disk, _ error) {
	environment := s.environment
	found, err := mapDisks(environment.Runtime, opened, func(disk register.Disk) (foundDisk, error) {
		found, err := readDisk(disk)
		if err == nil {
			found.masterKey, err = readMasterKeyID(disk.Store)
		}
		if err == nil {
			found.evidence, err = readEvidence(disk)
		}
		if err == nil {
			found.hasCorruptCopies, err = findCorruptCopies(environment.Runtime, disk)
		}
		return found, err
	})
	if err != nil {
		return nil, err
	}
	// The revision of the start then includes these changes, so no disk votes without them.
	var evidence []catalog.BucketEvidence
	for _, disk := range found {
		if err := checkRecoveryEpoch(environment.Maps.Current(), disk); err != nil {
			return nil, err
		}
		evidence = append(evidence, disk.evidence...)
	}
	if err := s.reportEvidence(controller, evidence); err != nil {
		return nil, err
	}
	var request controlapi.StartRequest
	for _, disk := range found {
		disks = append(disks, disk.Disk)
		if entry := s.owned.RemoveValue(disk.ID); entry.Device == disk.ID {
			s.unanswered.SetValue(disk.ID, entry)
		}
		s.witness.addPositions(disk.witnessed)
		request.MasterKey = max(request.MasterKey, uint64(disk.masterKey))
		// Missing and corrupt copies need a survey, as after a crash. Only lost records void the votes of a device.
		status := disk.Store.Status()
		if disk.isStopped && !disk.hasCorruptCopies && !status.HasLostData {
			request.Stopped = append(request.Stopped, disk.ID)
		}
		if status.HasLostData && !status.HasLostOnlyBlobs {
			request.Damaged = append(request.Damaged, disk.ID)
		}
	}
	request.Devices, request.Witnessed = listPositions(disks), s.witness.listPositions()
	reply, err := controller.StartDevices(environment.Maps.Current(), request)
	if !controlapi.IsControllerBusy(err) {
		for _, disk := range disks {
			s.unanswered.RemoveValue(disk.ID)
		}
	}
	if err == nil {
		err = waitForRevision(environment, reply.Revision)
	}
	if err != nil {
		return nil, fmt.Errorf("start devices: %w", err)
	}
	s.formerKeys.addKeys(reply.MasterKeys...)
	for index, started := range reply.Devices {
		disk := &disks[index]
		disk.Incarnation, disk.IsNew, disk.HasLostData = started.Incarnation, started.IsFirst, started.HasLostData
		disk.Blobs = blob.NewDevice(disk.ID, started.Incarnation, disk.Store)
		// A restore may have discarded the start by which the controllers would recognize a copy of the stopped disk.
		isRestored := !bytes.Equal(found[index].restoreEpoch, encodeRestoreEpoch(environment.Maps.Current()))
		disk.Continuity.RecordStart(continuity.Start{
			Found: found[index].Incarnation, Issued: started.Incarnation, IsFirst: started.IsFirst, HasLostData: started.HasLostData,
			IsStopped: found[index].isStopped && !isRestored, WasCurrent: found[index].wasCurrent,
		})
		if started.HasLostData {
			slog.Warn("the disk is empty, old or damaged, and will be repaired from other nodes", "device", disk.ID)
		}
	}
	return s.commitToDisks(disks, func(disk register.Disk) *storage.Batch {
		return s.addMasterKeyID(addRecoveryEpoch(makeIncarnationBatch(disk, incarnationKey), environment.Maps.Current()), disk.Store)
	})
}

func waitForRevision(environment catalog.Environment, revision catalog.Revision) error {
	runtime := environment.Runtime
	for deadline := runtime.Now().Add(time.Minute); environment.Maps.Current().Revision < revision; runtime.Sleep(revisionPollInterval) {
		if runtime.Now().After(deadline) {
			return rpc.Errorf(rpc.CodeUnavailable, "revision=%d did not arrive", revision)
		}
	}
	return nil
}

// allDisksError means that all disks of a call have failed or hung.
type allDisksError struct{ error }

func (e allDisksError) Unwrap() error { return e.error }

// mapDisks returns the results of the disks for which process succeeds within diskStallTimeout. It fails if there is none.
func mapDisks[Result any](runtime sched.Runtime, disks []register.Disk, process func(register.Disk) (Result, error)) ([]Result, error) {
	type call struct {
		result   Result
		err      error
		finished sched.Event
	}
	calls, remainingCount := make([]call, len(disks)), stallIntervalCount
	waitForCall := func(c *call) bool {
		for ; remainingCount > 0; remainingCount-- {
			if c.finished.Wait(runtime, runtime.Now().Add(diskStallTimeout/stallIntervalCount)) {
				return true
			}
		}
		return c.finished.Wait(runtime, runtime.Now())
	}
	for index := range calls {
		runtime.Go(func() {
			calls[index].result, calls[index].err = process(disks[index])
			calls[index].finished.Set()
		})
	}
	var results []Result
	var errs []error
	for index := range calls {
		switch c := &calls[index]; {
		case !waitForCall(c):
			errs = append(errs, fmt.Errorf("device=%d timeout=%v: %w", disks[index].ID, diskStallTimeout, storage.ErrStalled))
		case c.err != nil:
			errs = append(errs, fmt.Errorf("device=%d: %w", disks[index].ID, c.err))
		default:
			results = append(results, c.result)
		}
	}
	if len(results) == 0 && errs != nil {
		return nil, allDisksError{errors.Join(errs...)}
	}
	if errs != nil {
		slog.Error("continuing without some devices", "error", errors.Join(errs...))
	}
	return results, nil
}

func readDisk(disk register.Disk) (foundDisk, error) {
	incarnation, incarnationErr := register.ReadIncarnation(disk.Store, incarnationKey)
	stopped, stoppedErr := register.ReadIncarnation(disk.Store, stoppedKey)
	current, currentErr := register.ReadIncarnation(disk.Store, currentKey)
	witnessed, witnessedErr := readWitnessed(disk.Store)
	restoreEpoch, restoreErr := disk.Store.Get(restoreEpochKey)
	recoveryEpoch, recoveryErr := disk.Store.Get(recoveryEpochKey)
	disk.Incarnation = incarnation
	found := foundDisk{
		Disk: disk, isStopped: stopped != 0 && stopped == incarnation, wasCurrent: current == incarnation,
		restoreEpoch: restoreEpoch, recoveryEpoch: recoveryEpoch, witnessed: witnessed,
	}
	return found, errors.Join(incarnationErr, stoppedErr, currentErr, witnessedErr, restoreErr, recoveryErr)
}

// findCorruptCopies quarantines what the opening of disk has found, and reports whether any copy is quarantined.
func findCorruptCopies(runtime sched.Runtime, disk register.Disk) (bool, error) {
	blobs := blob.NewDevice(disk.ID, disk.Incarnation, disk.Store)
	blobs.QuarantineSuspects()
	if err := blobs.SaveQuarantine(runtime); err != nil {
		return false, fmt.Errorf("quarantine corrupt copies: %w", err)
	}
	if err := storage.AcknowledgeSuspectBlobs(disk.Store); err != nil {
		return false, err
	}
	quarantined, err := blobs.ListQuarantinedCopies(nil, 1)
	return len(quarantined) > 0, err
}

// commitToDisks returns the disks that durably hold their batch.
func (s *DiskSet) commitToDisks(disks []register.Disk, makeBatch func(register.Disk) *storage.Batch) ([]register.Disk, error) {
	return mapDisks(s.environment.Runtime, disks, func(disk register.Disk) (register.Disk, error) {
		return disk, storage.CommitAndWait(s.environment.Runtime, disk.Store, makeBatch(disk))
	})
}

// makeIncarnationBatch stores the incarnation of disk under keys.
func makeIncarnationBatch(disk register.Disk, keys ...[]byte) *storage.Batch {
	batch, encoded := &storage.Batch{UsesReserve: true}, binary.BigEndian.AppendUint32(nil, uint32(disk.Incarnation))
	for _, key := range keys {
		batch.Set(key, encoded)
	}
	if disk.HasLostData {
		batch.Set(register.LostStartKey, encoded)
	}
	return batch
}

// MakeStopBatch returns what MarkStopped commits to disk, and whether that shows the whole disk as current.
func (s *DiskSet) MakeStopBatch(disk register.Disk) (_ *storage.Batch, isCurrent bool) {
	m, keys := s.environment.Maps.Current(), [][]byte{stoppedKey}
	isCurrent = disk.Continuity.IsCurrent()
	if isCurrent {
		keys = append(keys, currentKey)
	}
	batch := makeIncarnationBatch(disk, keys...)
	if restoreEpoch := encodeRestoreEpoch(m); restoreEpoch != nil {
		batch.Set(restoreEpochKey, restoreEpoch)
	}
	return batch, isCurrent
}

// MarkStopped spares the next start a survey of the blobs, and returns the disks whose next start needs nothing from
// the host's memory. No reply or heartbeat may leave the process after the call.
func (s *DiskSet) MarkStopped() []register.Disk {
	var current ring.DeviceTable[bool]
	stopped, err := s.commitToDisks(s.ListDisks(), func(disk register.Disk) *storage.Batch {
		batch, isCurrent := s.MakeStopBatch(disk)
		current.SetValue(disk.ID, isCurrent)
		return batch
	})
	if err != nil {
		slog.Warn("could not record the stop, so the next start causes a survey", "error", err)
	}
	return slices.DeleteFunc(stopped, func(disk register.Disk) bool { return !current.FindValue(disk.ID) })
}

func isDeclaredLost(m *catalog.Map, id ring.DeviceID) bool {
	entry := m.FindDevice(id)
	return entry != nil && entry.IsDeclaredLost
}

// CheckNotSuperseded returns ErrSuperseded if m has a later incarnation of one of the disks. The process must then exit.
func (s *DiskSet) CheckNotSuperseded(m *catalog.Map) error {
	for _, entry := range s.owned.ListValues() {
		// No process has the incarnation of a declared loss.
		if isDeclaredLost(m, entry.Device) {
			continue
		}
		if err := m.CheckIncarnation(catalog.Route{Device: entry.Device}, entry.Position.Incarnation); err != nil {
			return fmt.Errorf("%w: %w", ErrSuperseded, err)
		}
	}
	return nil
}

// Register adds to mux the handler that records the positions of other nodes.
func (s *DiskSet) Register(mux *rpc.Mux) {
	announceMethod.HandleAsync(mux, s.witness.handleAnnouncement)
}

// makeHeartbeat returns a heartbeat with the state of the disks. It also passes their positions to other nodes and
// stores the positions of those, without waiting for either.
func (s *DiskSet) makeHeartbeat() controlapi.Heartbeat {
	disks := s.ListDisks()
	s.witness.announcePositions(disks)
	s.witness.storePositions(disks)
	heartbeat := controlapi.Heartbeat{Witnessed: s.witness.listPositions(), FormerMasterKeys: s.formerKeys.listFormerKeys()}
	for _, disk := range disks {
		status := storage.MeasureStatus(disk.Store)
		heartbeat.Devices = append(heartbeat.Devices, controlapi.DeviceHeartbeat{
			Device: disk.ID, Position: controlapi.Position{Incarnation: disk.Incarnation, Sequence: status.Sequence},
			UsedBytes: int64(status.UsedBytes), CapacityBytes: int64(status.UsedBytes + status.FreeBytes), IsOffline: status.IsOffline,
			CorruptCopyCount: disk.Blobs.CountCorruptions(),
		})
	}
	return heartbeat
}

func listPositions(disks []register.Disk) []controlapi.DevicePosition {
	positions := make([]controlapi.DevicePosition, len(disks))
	for index, disk := range disks {
		positions[index] = getPosition(disk)
	}
	return positions
}

func getPosition(disk register.Disk) controlapi.DevicePosition {
	position := controlapi.Position{Incarnation: disk.Incarnation, Sequence: disk.Store.Status().Sequence}
	return controlapi.DevicePosition{Device: disk.ID, Position: position}
}
