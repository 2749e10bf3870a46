// Package state is the controllers' replicated state machine. It has no clock, randomness, goroutine
// or I/O: the same commands always give the same state and results.
package state

import (
	"fmt"
	"regexp"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// maxCachedResultCount bounds the results that are kept for retried requests.
const maxCachedResultCount = 1 << 15

// State is the catalog and the bookkeeping that only controllers need. It is not safe for concurrent use.
type State struct {
	current    *catalog.Map
	persistent persistentState

	// The fields below are derived from those above.
	results         map[controlapi.RequestID]Result
	placementCounts map[ring.DeviceID]int
	deletingBuckets map[catalog.BucketID]bool
	storedVolumes   map[catalog.TenantID]volume
	catalogUsage    map[catalog.TenantID]catalogUsage
	// deviceRevision is at or above the revision of the last change of a node or device, or 0 before the first commit
	// of this process. It may differ between controllers, and no command depends on it.
	deviceRevision catalog.Revision
	// skippedEpoch and clockEpoch are set only in a backup, by SkipIssuedIDs.
	skippedEpoch ring.Epoch
	clockEpoch   ring.Epoch
	// clockRevision and heldRevision are set only in a backup, by SkipIssuedIDs and SkipHeldRevision.
	clockRevision, heldRevision catalog.Revision
	// revisionJitter, which SkipIssuedIDs derives from the clock's nanoseconds, separates two restores that the clock does not order.
	revisionJitter catalog.Revision
	// nodeIDFloor is set only in a backup, by SkipDeviceIDs.
	nodeIDFloor ring.NodeID
	// isUnconfirmed and missingGap are set only in a backup, by MarkUnconfirmed and AdoptClusterTime.
	isUnconfirmed bool
	missingGap    catalog.TimeGap
}

// persistentState is the state outside the catalog. Its field names are part of the disk format.
type persistentState struct {
	PartitionCount int
	// ClusterTime is in Unix milliseconds.
	ClusterTime    int64
	LastTenant     catalog.TenantID
	LastBucket     catalog.BucketID
	LastLeaseToken uint64
	// IncarnationFloor is above every incarnation that was issued before a restore.
	IncarnationFloor catalog.Incarnation
	// DeviceIDFloor is above the IDs of the devices that a forced restore may have dropped.
	DeviceIDFloor ring.DeviceID

	// Positions holds the highest position that each device has reported as durable.
	Positions map[ring.DeviceID]controlapi.Position
	// UncleanStarts holds the latest start of each device that followed a crash and has shown no loss.
	UncleanStarts map[ring.DeviceID]uncleanStart
	// ReplacedDisks holds, oldest first, the disks of each device that a start with a loss has replaced. It may be nil.
	ReplacedDisks map[ring.DeviceID][]replacedDisk
	// UnlistedEpochs holds the ring epoch at which each device last left its last list.
	UnlistedEpochs map[ring.DeviceID]ring.Epoch
	Holds          Holds
	// PendingNodes have joined before the initialization. The node at index i has the ID i+1.
	PendingNodes []controlapi.NodeSpec
	// RetirementTimes holds the cluster time since which each removed node has awaited its revocation.
	RetirementTimes map[ring.NodeID]int64

	Leases              map[ring.NodeID][]controlapi.Lease
	RefusedRemovalCount uint64
	// Breakers holds the cluster's breaker under allTenants.
	Breakers map[catalog.TenantID]breaker
	// ObjectCounts holds the reports from before rpc.ClusterVersion3, and BucketVolumes the later ones.
	ObjectCounts  map[ring.NodeID][]TenantObjectCount
	BucketVolumes map[catalog.BucketID]volume
	// ColdClassCounts holds the shares of BucketVolumes that have a cold storage class, from rpc.GateColdClassCounts.
	ColdClassCounts map[catalog.BucketID]int64
	// PermitCharges holds what recent permits have cost, from rpc.ClusterVersion3.
	PermitCharges map[controlapi.RequestID]permitCharge
	Purges        map[catalog.BucketID]*purgeProgress
	// AllowedPurges holds the purging buckets whose purge counts against no breaker.
	AllowedPurges map[catalog.BucketID]bool
	// UnrecordedSlew is what cluster time has gained on the monotonic clock since the catalog's last time gap.
	UnrecordedSlew time.Duration
	// SkippedTime is the size of all time gaps since rpc.ClusterVersion3, in milliseconds. The breakers' windows exclude it.
	SkippedTime int64

	Surveys SurveyTable
	Traffic trafficLedger

	// RevokedKeys holds the IDs of the access keys that have been revoked.
	RevokedKeys map[string]bool
	// LostMasterKeys holds the Rotation.LostKeys, which the status no longer reports as missing.
	LostMasterKeys []catalog.MasterKeyID
	// ForkEvidence is empty until a node has shown a catalog that this state never had.
	ForkEvidence string
	Witnesses    Witnesses

	// CachedResults is ordered by age.
	CachedResults []cachedResult
}

type cachedResult struct {
	ID     controlapi.RequestID
	Result Result
}

// Result is the outcome of a Command that succeeded.
type Result struct {
	// Revision contains the effect of the command.
	Revision catalog.Revision
	// IsRestricting means that the reply must wait until every quorum has a device with Revision.
	IsRestricting bool
	Tenant        catalog.TenantID
	Bucket        catalog.BucketID
	Node          ring.NodeID
	NodeNonce     uint64
	LeaseToken    uint64
	Started       []controlapi.StartedDevice
}

// New returns the State of a cluster that is not initialized.
func New() *State {
	return &State{
		current: catalog.NewMap(),
		persistent: persistentState{
			Positions:       map[ring.DeviceID]controlapi.Position{},
			UncleanStarts:   map[ring.DeviceID]uncleanStart{},
			UnlistedEpochs:  map[ring.DeviceID]ring.Epoch{},
			RetirementTimes: map[ring.NodeID]int64{},
			Leases:          map[ring.NodeID][]controlapi.Lease{},
			Breakers:        map[catalog.TenantID]breaker{},
			ObjectCounts:    map[ring.NodeID][]TenantObjectCount{},
			BucketVolumes:   map[catalog.BucketID]volume{},
			ColdClassCounts: map[catalog.BucketID]int64{},
			PermitCharges:   map[controlapi.RequestID]permitCharge{},
			RevokedKeys:     map[string]bool{},
			Purges:          map[catalog.BucketID]*purgeProgress{},
			AllowedPurges:   map[catalog.BucketID]bool{},
		},
		results:         map[controlapi.RequestID]Result{},
		placementCounts: map[ring.DeviceID]int{},
		catalogUsage:    map[catalog.TenantID]catalogUsage{},
		deletingBuckets: map[catalog.BucketID]bool{},
		storedVolumes:   map[catalog.TenantID]volume{},
	}
}

// Map returns the catalog, which stays valid after later commands.
func (s *State) Map() *catalog.Map { return s.current }

// IsInitialized reports whether the catalog exists.
func (s *State) IsInitialized() bool { return s.current.Revision > 0 }

// ClusterTime returns cluster time in Unix milliseconds.
func (s *State) ClusterTime() int64 { return s.persistent.ClusterTime }

// PartitionCount returns the number of partitions of each ring.
func (s *State) PartitionCount() int { return s.persistent.PartitionCount }

// The refusals that depend on whether the catalog exists.
var (
	ErrNotInitialized error = &rpc.Error{Code: rpc.CodeUnavailable, Message: "the cluster is not initialized"}
	ErrInitialized    error = &rpc.Error{Code: rpc.CodeConflict, Message: "the cluster is already initialized"}
)

// transaction is the application of one Command. An operation makes all of its checks before it
// changes the persistent state; its delta is discarded after an error.
type transaction struct {
	*State
	command *Command
	result  Result
	// delta is nil until the operation changes the catalog.
	delta *catalog.Delta
	// commitsDespiteError is set by a refusal that trips a breaker.
	commitsDespiteError bool
}

// editCatalog returns the delta that the transaction commits.
func (t *transaction) editCatalog() *catalog.Delta {
	if t.delta == nil {
		t.delta = &catalog.Delta{Revision: t.current.Revision + 1}
	}
	return t.delta
}

// Apply executes command and retains parts of it. The delta is nil unless the catalog advanced by
// one revision. A refused command changes nothing, except that a refused permit is counted and may
// trip a breaker.
func (s *State) Apply(command *Command) (Result, *catalog.Delta, error) {
	if err := s.CheckHistory(); err != nil {
		return Result{}, nil, err
	}
	if result, found := s.results[command.ID]; found {
		return result, nil, nil
	}
	t := transaction{State: s, command: command}
	refusal := t.execute()
	if refusal != nil && !t.commitsDespiteError {
		return Result{}, nil, refusal
	}
	if t.delta != nil {
		t.extendChain()
		if err := s.commit(t.delta); err != nil {
			return Result{}, nil, err
		}
	}
	if refusal != nil {
		return Result{}, t.delta, refusal
	}
	t.result.Revision = s.current.Revision
	if command.ID != (controlapi.RequestID{}) {
		s.cacheResult(command.ID, t.result)
	}
	return t.result, t.delta, nil
}

func (t *transaction) execute() error {
	switch c := t.command; {
	case c.Initialize != nil:
		return t.initialize(c.Initialize)
	case len(c.Restore) > 0:
		return t.restore(c.Restore)
	case c.AdmitNode != nil:
		return t.admitNode(c.AdmitNode)
	case c.Tick != nil:
		t.applyTick(c.Tick)
		return nil
	case !t.IsInitialized():
		return ErrNotInitialized
	case c.Fork != nil:
		t.recordFork(c.Fork)
		return nil
	case c.ResumeHistory:
		return t.resumeHistory()
	case c.SeenClusterTime != 0:
		t.recoverClusterTime(c.SeenClusterTime)
		return nil
	case c.ActivateVersion != 0:
		t.refuteSurveysOfDroppedBuckets(rpc.ClusterVersion(c.ActivateVersion))
		t.activateVersion(c.ActivateVersion)
		return nil
	case c.BarrierRevision != 0:
		t.recordBarrierRevision(c.BarrierRevision)
		return nil
	case c.Controllers != nil:
		return t.changeControllers(c.Controllers)
	case c.Rotate != nil:
		return t.rotateMasterKey(c.Rotate)
	case c.Administer != nil:
		if err := t.checkAdministrator(); err != nil {
			return err
		}
		// The witnesses hold only revisions, so a change outside the catalog takes one too.
		if t.current.ClusterVersion.Permits(rpc.GateCatalogWitnesses) {
			t.editCatalog()
		}
		return t.administer(c.Administer)
	case c.ChangeBucket != nil:
		return t.changeBucket(c.ChangeBucket)
	case c.Start != nil:
		return t.startDevices(c.Start)
	case c.Confirm != nil:
		return t.confirmDevices(c.Confirm.Devices)
	case c.Report != nil:
		return t.applyReport(c.Report)
	case len(c.Surveys) > 0:
		t.persistent.Surveys.ApplyReports(t.current, c.Node, c.Surveys, t.persistent.ClusterTime)
		return nil
	case c.Traffic != nil:
		return t.recordTraffic(c.Traffic)
	case c.AcquireLease != nil:
		return t.acquireLease(c.AcquireLease.Name)
	case c.Permit != nil:
		return t.grantPermit(c.Permit)
	case c.Epoch != nil:
		return t.changeEpoch(c.Epoch)
	case c.Announce != nil:
		t.editCatalog().Announcement = c.Announce
		return nil
	case c.PromisedEpoch != 0:
		t.skipPromisedEpoch(ring.Epoch(c.PromisedEpoch))
		return nil
	}
	return rpc.Errorf(rpc.CodeInvalid, "the command holds no operation")
}

func (s *State) commit(delta *catalog.Delta) error {
	previous := s.current
	next, err := previous.Apply(delta)
	if err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	s.current = next
	s.indexBuckets(delta.Buckets...)
	s.dropFinishedVolumes(delta.Buckets)
	s.countCatalogUsage(previous, delta.Buckets)
	s.updateEvidence(previous, delta)
	s.updateWitnesses()
	if delta.Epoch != 0 {
		s.countPlacements(previous)
	}
	return nil
}

func (s *State) cacheResult(id controlapi.RequestID, result Result) {
	if len(s.persistent.CachedResults) == maxCachedResultCount {
		delete(s.results, s.persistent.CachedResults[0].ID)
		s.persistent.CachedResults = s.persistent.CachedResults[1:]
	}
	s.persistent.CachedResults = append(s.persistent.CachedResults, cachedResult{id, result})
	s.results[id] = result
}

// operation is one alternative of a request that must select exactly one.
type operation struct {
	isSelected bool
	execute    func() error
}

func executeSelected(operations ...operation) error {
	var selected []operation
	for _, candidate := range operations {
		if candidate.isSelected {
			selected = append(selected, candidate)
		}
	}
	if len(selected) != 1 {
		return rpc.Errorf(rpc.CodeInvalid, "the request has operation_count=%d, expected 1", len(selected))
	}
	return selected[0].execute()
}

// bindOperation selects execute unless argument is the zero value.
func bindOperation[T comparable](argument T, execute func(T) error) operation {
	var zero T
	return operation{argument != zero, func() error { return execute(argument) }}
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)

func checkName(parameter, name string) error {
	if !namePattern.MatchString(name) {
		return rpc.Errorf(rpc.CodeInvalid,
			"%s=%.140q: expected 1 to 128 letters, digits and characters of \"._@-\", starting with a letter or digit", parameter, name)
	}
	return nil
}
