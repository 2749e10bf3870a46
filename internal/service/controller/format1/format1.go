// Package format1 replays the Raft entries of command format 1, exactly as the release that wrote them did.
//
// Controllers of that release stop with different snapshots and with entries that they have not applied.
// Under the current rules such an entry could be refused although it was acknowledged, or give another
// revision than the nodes hold. So these transitions are frozen: they never follow a change of package state.
// Their result is a snapshot of format 1, which package state migrates.
package format1

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// Version is the first byte of a command and of a snapshot.
const Version = 1

const maxCachedResultCount = 1 << 15

// errRefused needs no detail, because no caller awaits the result of a replayed command.
var errRefused = errors.New("the command is refused")

// State is the controllers' state before the migration. It is not safe for concurrent use.
type State struct {
	current    *catalog.Map
	persistent persistentState

	isCached        map[requestID]bool
	placementCounts map[ring.DeviceID]int
	// delta belongs to the command that is being applied.
	delta *catalog.Delta
}

type persistentState struct {
	PartitionCount      int
	ClusterTime         int64
	LastTenant          catalog.TenantID
	LastBucket          catalog.BucketID
	LastLeaseToken      uint64
	IncarnationFloor    catalog.Incarnation
	Positions           map[ring.DeviceID]position
	UnlistedEpochs      map[ring.DeviceID]ring.Epoch
	Holds               holds
	PendingNodes        []nodeSpec
	RetirementTimes     map[ring.NodeID]int64
	Leases              map[ring.NodeID][]lease
	RefusedRemovalCount uint64
	Breakers            map[catalog.TenantID]breaker
	ObjectCounts        map[ring.NodeID][]tenantObjectCount
	Purges              map[catalog.BucketID]*purgeProgress
	CachedResults       []cachedResult
}

// cachedResult omits the reply to a repeated request, because no client outlives the upgrade.
type cachedResult struct{ ID requestID }

// New returns the State of an empty log.
func New() *State {
	return &State{
		current: catalog.NewMap(), isCached: map[requestID]bool{}, placementCounts: map[ring.DeviceID]int{},
		persistent: persistentState{
			Positions: map[ring.DeviceID]position{}, UnlistedEpochs: map[ring.DeviceID]ring.Epoch{},
			RetirementTimes: map[ring.NodeID]int64{},
			Leases:          map[ring.NodeID][]lease{}, Breakers: map[catalog.TenantID]breaker{},
			ObjectCounts: map[ring.NodeID][]tenantObjectCount{}, Purges: map[catalog.BucketID]*purgeProgress{},
		},
	}
}

// Decode returns the State of a snapshot, which is version(1) persistent(gob) catalog_snapshot crc32(4).
func Decode(encoded []byte) (*State, error) {
	bodySize := len(encoded) - crc32.Size
	if bodySize < 1 || encoded[0] != Version || crc32.ChecksumIEEE(encoded[:bodySize]) != binary.LittleEndian.Uint32(encoded[bodySize:]) {
		return nil, fmt.Errorf("decode controller state of format_version=%d: checksum mismatch with size=%d", Version, len(encoded))
	}
	s, body := New(), bytes.NewBuffer(encoded[1:bodySize])
	err := gob.NewDecoder(body).Decode(&s.persistent)
	if err == nil {
		s.current, err = catalog.DecodeSnapshot(body.Bytes())
	}
	if err != nil {
		return nil, fmt.Errorf("decode controller state of format_version=%d: %w", Version, err)
	}
	s.countPlacements(catalog.NewMap())
	for _, cached := range s.persistent.CachedResults {
		s.isCached[cached.ID] = true
	}
	return s, nil
}

// Encode is the inverse of Decode.
func (s *State) Encode() ([]byte, error) {
	encoded := bytes.NewBuffer([]byte{Version})
	if err := gob.NewEncoder(encoded).Encode(&s.persistent); err != nil {
		return nil, err
	}
	encoded.Write(s.current.Snapshot().Encode())
	return binary.LittleEndian.AppendUint32(encoded.Bytes(), crc32.ChecksumIEEE(encoded.Bytes())), nil
}

// Apply executes the data of a log entry of term. It fails only if data is malformed.
func (s *State) Apply(term uint64, data []byte) error {
	var c command
	if _, err := c.UnmarshalMsg(data[1:]); err != nil {
		return fmt.Errorf("decode command of format_version=%d: %w", Version, err)
	}
	isVoid := c.Term != 0 && c.Term != term || s.isCached[c.ID]
	if !isVoid && s.executeAndCommit(&c) == nil && c.ID != (requestID{}) {
		if len(s.persistent.CachedResults) == maxCachedResultCount {
			delete(s.isCached, s.persistent.CachedResults[0].ID)
			s.persistent.CachedResults = s.persistent.CachedResults[1:]
		}
		s.persistent.CachedResults, s.isCached[c.ID] = append(s.persistent.CachedResults, cachedResult{ID: c.ID}), true
	}
	return nil
}

func (s *State) executeAndCommit(c *command) error {
	s.delta = nil
	if err := s.execute(c); err != nil || s.delta == nil {
		return err
	}
	previous := s.current
	next, err := previous.Apply(s.delta)
	if err != nil {
		return err
	}
	s.current = next
	if s.delta.Epoch != 0 {
		s.countPlacements(previous)
	}
	return nil
}

func (s *State) editCatalog() *catalog.Delta {
	if s.delta == nil {
		s.delta = &catalog.Delta{Revision: s.current.Revision + 1}
	}
	return s.delta
}

func (s *State) isInitialized() bool { return s.current.Revision > 0 }

func (s *State) execute(c *command) error {
	switch {
	case c.Initialize != nil:
		return s.initialize(c.Initialize, c.ReferenceTime)
	case len(c.Restore) > 0:
		restored, err := Decode(c.Restore)
		if err != nil || s.isInitialized() {
			return errRefused
		}
		*s = *restored
		return nil
	case c.AdmitNode != nil:
		return s.admitNode(c.AdmitNode)
	case c.Tick != nil:
		s.applyTick(c.Tick)
		return nil
	case !s.isInitialized():
		return errRefused
	case c.Administer != nil:
		return s.administer(c.Administer, c.ReferenceTime)
	case c.ChangeBucket != nil:
		return executeSelected(
			bindOperation(c.ChangeBucket.Create, func(creation *bucketCreation) error { return s.createBucket(creation, c.ReferenceTime) }),
			bindOperation(c.ChangeBucket.Configure, s.configureBucket),
			bindOperation(c.ChangeBucket.SetState, s.transitionBucket),
		)
	case c.Permit != nil:
		return s.grantPermit(c.Permit)
	case c.Epoch != nil:
		return s.changeEpoch(c.Epoch)
	case s.current.FindNode(c.Node) == nil:
		return errRefused
	case c.Start != nil:
		return s.startDevices(c.Node, c.Start)
	case c.Confirm != nil:
		return s.confirmDevices(c.Node, c.Confirm.Devices)
	case c.Report != nil:
		s.applyReport(c.Node, c.Report)
		return nil
	case c.AcquireLease != nil:
		return s.acquireLease(c.Node, c.AcquireLease.Name)
	}
	return errRefused
}

func (s *State) initialize(initialization *initialization, now int64) error {
	spec := initialization.Spec
	if s.isInitialized() || spec.PartitionCount < 1 || spec.PartitionCount > ring.MaxPartitionCount {
		return errRefused
	}
	region := cmp.Or(spec.Region, "us-east-1")
	s.editCatalog().Identity = &catalog.Identity{ClusterID: initialization.ClusterID, Region: region, HashSecret: initialization.HashSecret}
	members := &membershipChange{AddNodes: slices.Concat(s.persistent.PendingNodes, spec.Nodes), Revoke: spec.ExcludedNodes}
	if err := cmp.Or(require(namePattern.MatchString(region)), s.changeSettings(spec.Settings), s.changeMembership(members)); err != nil {
		return err
	}
	s.persistent.PendingNodes, s.persistent.PartitionCount, s.persistent.ClusterTime = nil, spec.PartitionCount, now
	for _, node := range s.delta.Nodes {
		node.DownSince = now
	}
	return nil
}

// operation is nil unless its request selects it.
type operation func() error

func executeSelected(operations ...operation) error {
	selected := slices.DeleteFunc(operations, func(candidate operation) bool { return candidate == nil })
	if len(selected) != 1 {
		return errRefused
	}
	return selected[0]()
}

func bindOperation[T comparable](argument T, execute func(T) error) operation {
	var zero T
	if argument == zero {
		return nil
	}
	return func() error { return execute(argument) }
}

func require(condition bool) error {
	if !condition {
		return errRefused
	}
	return nil
}

func applyEach[T any](values []T, apply func(T) error) error {
	for _, value := range values {
		if err := apply(value); err != nil {
			return err
		}
	}
	return nil
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)
