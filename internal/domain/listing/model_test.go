package listing

import (
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// modelPartition is a linearizable model of a partition. Unlike the real register, it lets a test
// reclaim tombstones at any instant and count the records that a scan visits.
type modelPartition struct {
	id      ring.PartitionID
	records btree.Map[catalog.Key, *register.Record]
	// latest is the last assigned version. Its ballot names the coordinator.
	latest, reclaimedThrough version.Version
}

func (p *modelPartition) storeState(key catalog.Key, state register.State) *register.Record {
	p.latest = p.latest.Next()
	record := &register.Record{Version: p.latest, State: state, History: &register.History{}}
	p.records.Set(key, record)
	return record
}

func (p *modelPartition) electDevice(device ring.DeviceID) {
	p.latest = version.Version{Ballot: version.Ballot{Epoch: 1, Counter: p.latest.Ballot.Counter + 1, Device: device}}
}

// reclaimIndexTombstones leaves the tombstones of objects, which must be fed first.
func (p *modelPartition) reclaimIndexTombstones() {
	keys, records := p.records.KeyValues()
	for index, key := range keys {
		if key.Kind() == catalog.KindIndex && !records[index].IsLive() {
			p.reclaimedThrough = version.Max(p.reclaimedThrough, records[index].Version)
			p.records.Delete(key)
		}
	}
}

// modelAccess implements register.Router, register.LocalCoordinators and the reads of register.Records for one process.
type modelAccess struct {
	register.Records
	cluster *testCluster
	process *sim.Process
}

func (a modelAccess) waitForQuorum() {
	a.process.Sleep(time.Microsecond + a.cluster.world.DrawDuration(2*time.Millisecond))
}

func (modelAccess) ForgetCoordinator(ring.PartitionID, ring.DeviceID) {}

func (a modelAccess) FindCoordinator(partition ring.PartitionID, _ time.Time) (catalog.Route, error) {
	ballot := a.cluster.partitions[partition.Index()].latest.Ballot
	return catalog.Route{Partition: partition, Epoch: ballot.Epoch, Device: ballot.Device}, nil
}

func (a modelAccess) FindLocalCoordinator(_ rpc.Peer, route catalog.Route) (register.Coordinator, error) {
	partition := a.cluster.partitions[route.Partition.Index()]
	if partition.latest.Ballot.Device != route.Device {
		return nil, rpc.Errorf(rpc.CodeNotLeader, "device=%d is not the coordinator", route.Device)
	}
	return modelCoordinator{a, partition, partition.latest.Ballot}, nil
}

func (modelCoordinator) WaitForFeeds(time.Time) error { return nil }

func (a modelAccess) ReadBatch(partition ring.PartitionID, keys []catalog.Key, _ register.ReadOptions) (entries []register.Entry, _ error) {
	defer a.waitForQuorum()
	if a.cluster.readErr != nil {
		return nil, a.cluster.readErr
	}
	for _, key := range keys {
		record, _ := a.cluster.partitions[partition.Index()].records.Get(key)
		entries = append(entries, register.Entry{Key: key, Record: record})
		a.cluster.readCount++
	}
	return entries, nil
}

func (a modelAccess) Scan(
	partition ring.PartitionID, lower, upper catalog.Key, limit int, _ register.ReadOptions,
) (entries []register.Entry, next catalog.Key, _ error) {
	defer a.waitForQuorum()
	a.cluster.partitions[partition.Index()].records.Ascend(lower, func(key catalog.Key, record *register.Record) bool {
		if key < upper && len(entries) == limit {
			next = key
		} else if key < upper {
			entries = append(entries, register.Entry{Key: key, Record: record})
		}
		return key < upper && next == ""
	})
	return entries, next, nil
}

type modelCoordinator struct {
	modelAccess
	partition *modelPartition
	ballot    version.Ballot
}

func (l modelCoordinator) IsCurrent() bool { return l.partition.latest.Ballot == l.ballot }

func (l modelCoordinator) checkBallot() error {
	if !l.IsCurrent() {
		return rpc.Errorf(rpc.CodeNotLeader, "ballot=%v has ended", l.ballot)
	}
	return nil
}

func (l modelCoordinator) Observe() version.Version {
	if !l.IsCurrent() {
		return version.Version{Ballot: l.ballot, Sequence: math.MaxUint64}
	}
	return l.partition.latest
}

// Modify applies a random subset of the keys when it fails.
func (l modelCoordinator) Modify(
	keys []catalog.Key, mayUseReserve bool, _ time.Time, modify func(int, *register.Record) *register.State,
) error {
	l.waitForQuorum()
	if err := l.checkBallot(); err != nil {
		return err
	}
	isAbsent := func(key catalog.Key) bool {
		current, exists := l.partition.records.Get(key)
		return !exists || !current.IsLive()
	}
	if l.cluster.isFull && !mayUseReserve && slices.ContainsFunc(keys, isAbsent) {
		return rpc.Errorf(rpc.CodeNoSpace, "device is full")
	}
	isFailing := len(keys) > 0 && l.cluster.world.DrawBool(l.cluster.modifyFailureRate)
	for index, key := range keys {
		current, exists := l.partition.records.Get(key)
		if !exists {
			current = &register.Record{
				State: register.State{IsTombstone: true}, History: &register.History{DiscardedThrough: l.partition.reclaimedThrough},
			}
		}
		if next := modify(index, current); next != nil && (!isFailing || l.cluster.world.DrawBool(0.5)) {
			l.partition.storeState(key, *next)
			l.cluster.indexWriteCount++
			l.cluster.indexByteCount += len(next.Value)
		}
	}
	if len(keys) > 0 && l.cluster.writeDelay > 0 {
		l.process.Sleep(l.cluster.writeDelay)
	}
	l.waitForQuorum()
	if isFailing {
		return rpc.Errorf(l.cluster.modifyFailureCode, "injected failure")
	}
	return l.checkBallot()
}

func (l modelCoordinator) Confirm(time.Time) error {
	l.waitForQuorum()
	if l.cluster.world.DrawBool(l.cluster.confirmFailureRate) {
		return rpc.Errorf(rpc.CodeOverloaded, "coordinator is catching up")
	}
	return l.checkBallot()
}

func (l modelCoordinator) Iterate(lower, upper catalog.Key, visit func(catalog.Key, *register.State) (catalog.Key, bool)) error {
	for lower != "" && l.IsCurrent() {
		pivot := lower
		lower = ""
		l.partition.records.Ascend(pivot, func(key catalog.Key, record *register.Record) (proceed bool) {
			if key < upper {
				l.cluster.visitCount++
				lower, proceed = visit(key, &record.State)
			}
			return proceed && lower == ""
		})
	}
	return l.checkBallot()
}
