package repair

import (
	"cmp"
	"math"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// maxDrainPageSize ends a page of owners by the size of their local copies, so that the budget spreads the reads.
const maxDrainPageSize = 32 << 20

// drainState is the verification that one partition no longer needs one device.
type drainState struct {
	verification
	scope evidenceScope
	// incarnation is that of the drained device, whose next one may hold other copies.
	incarnation     catalog.Incarnation
	needsCheckpoint bool
}

func (s *Server) finishDrains(*rpc.Empty) (firstErr error) {
	m := s.environment.Maps.Current()
	for _, disk := range s.progress.disks.ListValues() {
		if m.FindDevice(disk.ID).IsDraining() && !isOnAnyList(m, disk.ID) {
			firstErr = cmp.Or(firstErr, s.finishDrain(m, disk))
		}
	}
	return firstErr
}

func isOnAnyList(m *catalog.Map, device ring.DeviceID) bool {
	for _, policyRing := range m.Rings {
		for range policyRing.PlacementsWithDevices(device) {
			return true
		}
	}
	return false
}

func (s *Server) finishDrain(m *catalog.Map, disk register.Disk) error {
	withRecords, recordsErr := s.replicas.ListHeldPartitions(disk.ID)
	withCopies, copiesErr := disk.Blobs.ListPartitions()
	if err := cmp.Or(recordsErr, copiesErr); err != nil {
		return err
	}
	partitions := slices.Concat(withRecords, withCopies)
	slices.Sort(partitions)
	var states []*drainState
	for _, partition := range slices.Compact(partitions) {
		if !m.HasRing(partition.Policy()) {
			return rpc.Errorf(rpc.CodeConflict, "device=%d holds partition=%v, whose ring the restored catalog lacks", disk.ID, partition)
		}
		key, scope := replicaKey{disk.ID, partition}, makeEvidenceScope(m, partition)
		if state := s.drains[key]; state == nil || state.scope != scope || state.incarnation != disk.Incarnation {
			placement, _ := m.FindPlacement(partition)
			s.drains[key] = &drainState{
				verification: verification{placement: placement, cursor: FirstCursor},
				scope:        scope, incarnation: disk.Incarnation, needsCheckpoint: true,
			}
		}
		states = append(states, s.drains[key])
	}
	runtime, errs := s.environment.Runtime, make([]error, len(states))
	deadline := runtime.Now().Add(workTimeout)
	sched.ForEach(runtime, len(states), StepConcurrency, func(index int) {
		for state := states[index]; state.cursor != "" && errs[index] == nil && runtime.Now().Before(deadline); {
			if state.needsCheckpoint {
				errs[index] = s.verifyCheckpoint(state)
			} else {
				s.steps.WaitForStep(0)
				errs[index] = s.verifyLocalCopies(disk.Blobs, state)
			}
		}
	})
	var finished []*verification
	for _, state := range states {
		if state.cursor != "" {
			return cmp.Or(errs...)
		}
		finished = append(finished, &state.verification)
	}
	hasAnswered, now := s.probeHolders(finished), runtime.Now()
	for index, state := range states {
		errs[index] = state.confirmHolders(hasAnswered, now)
	}
	latest := s.environment.Maps.Current()
	if cmp.Or(errs...) != nil || slices.ContainsFunc(states, func(state *drainState) bool {
		return state.scope != makeEvidenceScope(latest, state.placement.Partition)
	}) {
		return cmp.Or(errs...)
	}
	return s.reporter.Report(controlapi.Report{Drained: []controlapi.DrainReport{{Device: disk.ID, Epoch: m.Epoch}}})
}

// verifyCheckpoint requests a checkpoint at the current placement epoch unless there is one. A device
// without records needs it too: until then, a proposal that references its copies can still be chosen.
func (s *Server) verifyCheckpoint(state *drainState) error {
	records, partition := s.inspector.records, state.placement.Partition
	checkpoint, err := records.FindCheckpoint(partition)
	if err != nil {
		return err
	}
	if checkpoint.Ballot.Epoch != state.placement.Epoch {
		return cmp.Or(records.RequestCheckpoint(partition),
			rpc.Errorf(rpc.CodeConflict, "partition=%v has no checkpoint at epoch=%d yet", partition, state.placement.Epoch))
	}
	state.needsCheckpoint = false
	return nil
}

// verifyLocalCopies checks, for one page of owners, that each referenced blob with a local copy is
// fully redundant on its list. So a fragment of a lost blob keeps its device from being drained.
// It reads all replicas, or all copies of the same fragment, because the local one may be the only intact one among them.
func (s *Server) verifyLocalCopies(device *blob.Device, state *drainState) error {
	var owners []catalog.Key
	var next catalog.Key
	isLocal, localSize := map[blob.ID]bool{}, 0
	depth := Depth{PageTimeout: verifyTimeout, Verify: true, UnverifiedFragments: math.MaxUint16}
	err := device.ScanCopies(state.placement.Partition, state.cursor, "", func(info blob.CopyInfo) bool {
		if len(owners) == 0 || owners[len(owners)-1] != info.Owner {
			if len(owners) == PageLength || localSize >= maxDrainPageSize {
				next = info.Owner
				return false
			}
			owners = append(owners, info.Owner)
		}
		isLocal[info.Header.ID] = true
		depth.UnverifiedFragments &^= 1 << info.Header.Fragment
		localSize += int(info.StoredSize)
		return true
	})
	if err != nil {
		return err
	}
	var blockingErr error
	s.steps.chargeTransfer(localSize, false)
	err = s.inspector.InspectKeys(state.placement, owners, depth, func(objects []Object) {
		for index := range objects {
			objects[index].Blobs = slices.DeleteFunc(objects[index].Blobs, func(status *blob.Status) bool { return !isLocal[status.Ref.ID] })
		}
		blockingErr = cmp.Or(blockingErr, s.requireRedundancy(objects))
		state.recordHolders(objects)
	})
	if err = cmp.Or(err, blockingErr); err == nil {
		state.cursor = next
	}
	return err
}
