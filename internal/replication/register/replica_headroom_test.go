package register

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/transport/rpc"
)

func makeNamedTombstones(v version.Version, names ...string) []Entry {
	entries := makeNamedEntries(v, names...)
	for _, entry := range entries {
		entry.Record.State.IsTombstone = true
	}
	return entries
}

// newReplicasWithLowHeadroom returns two primaries on one device.
func newReplicasWithLowHeadroom(t *testing.T) (first, second testReplica) {
	first = newTestReplica(t)
	first.device.Store.(*memstore.Store).LowerHeadroom()
	return first, testReplica{first.device.getReplica(ring.MakePartitionID(ring.Cold, 0)), t}
}

func (r testReplica) setMarkers(markers record.Markers) {
	RequireCode(r.t, r.update(func(batch *replicaBatch) error {
		r.editStateLocked(batch).Markers = markers
		return nil
	}), 0)
}

func TestHeadroomServesOnePartitionUntilItsTombstonesAreReclaimed(t *testing.T) {
	t.Parallel()
	first, second := newReplicasWithLowHeadroom(t)
	older, newer := makeVersion(1, 1), makeVersion(1, 2)
	RequireCode(t, first.storeCopies(makeNamedTombstones(older, "a"), true), 0)
	RequireCode(t, first.storeCopies(makeNamedTombstones(newer, "b"), true), 0)
	RequireCode(t, second.storeCopies(makeNamedTombstones(older, "a"), true), rpc.CodeNoSpace)
	first.setMarkers(record.Markers{Floor: newer, CompleteThrough: newer, ReclaimedThrough: older})
	RequireCode(t, second.storeCopies(makeNamedTombstones(older, "a"), true), rpc.CodeNoSpace)
	first.setMarkers(record.Markers{Floor: newer, CompleteThrough: newer, ReclaimedThrough: newer})
	RequireCode(t, second.storeCopies(makeNamedTombstones(older, "a"), true), 0)
	RequireCode(t, first.storeCopies(makeNamedTombstones(makeVersion(1, 3), "c"), true), rpc.CodeNoSpace)
}

func TestHeadroomLeaseOfBlockedPartitionExpires(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		first, second := newReplicasWithLowHeadroom(t)
		tombstones := makeNamedTombstones(makeVersion(1, 1), "a")
		RequireCode(t, first.storeCopies(tombstones, true), 0)
		time.Sleep(pressureTombstoneRetention)
		RequireCode(t, second.storeCopies(tombstones, true), rpc.CodeNoSpace)
		time.Sleep(headroomLeaseTimeout)
		RequireCode(t, second.storeCopies(tombstones, true), 0)
	})
}

func TestHeadroomServesNeitherHandoffsNorLiveRecordsWithoutCredit(t *testing.T) {
	t.Parallel()
	first, second := newReplicasWithLowHeadroom(t)
	RequireCode(t, first.storeCopies(makeNamedTombstones(makeVersion(1, 1), "a"), false), rpc.CodeNoSpace)
	RequireCode(t, first.storeCopies(makeNamedEntries(makeVersion(1, 2), "b"), true), rpc.CodeNoSpace)
	RequireCode(t, second.storeCopies(makeNamedTombstones(makeVersion(1, 1), "a"), true), 0)
}

func TestContinuousDeletesDoNotExtendHeadroomLease(t *testing.T) {
	t.Parallel()
	first, second := newReplicasWithLowHeadroom(t)
	// Each round copies a tombstone, takes a checkpoint, and reclaims the tombstone of the round before.
	for index, expected := range []rpc.Code{rpc.CodeNoSpace, 0} {
		previous, latest := makeVersion(1, uint64(index)), makeVersion(1, uint64(index+1))
		RequireCode(t, first.storeCopies(makeNamedTombstones(latest, fmt.Sprint(index)), true), 0)
		first.setMarkers(record.Markers{Floor: latest, CompleteThrough: latest, ReclaimedThrough: previous})
		RequireCode(t, second.storeCopies(makeNamedTombstones(latest, "a"), true), expected)
	}
}

func TestHolderOfExpiredHeadroomLeaseAcquiresItAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		first, second := newReplicasWithLowHeadroom(t)
		for index := range 2 {
			tombstones := makeNamedTombstones(makeVersion(1, uint64(index+1)), fmt.Sprint(index))
			RequireCode(t, first.storeCopies(tombstones, true), 0)
			RequireCode(t, second.storeCopies(tombstones, true), rpc.CodeNoSpace)
			time.Sleep(headroomLeaseTimeout)
		}
	})
}
