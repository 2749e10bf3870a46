package register

import (
	"sync"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/transport/rpc"
)

// maxRecoveredVoterCount bounds a recoveredVoters. A forgotten entry costs one more round of probes.
const maxRecoveredVoterCount = 1 << 15

type recoveredVoter struct {
	partition   ring.PartitionID
	device      ring.DeviceID
	incarnation catalog.Incarnation
}

// recoveredVoters applies read rule 4. A recovery leaves each record that a voter may have lost on a
// quorum, which need not include that voter. So the reply of that voter forms a quorum only with replies
// that were given after its recovery, or with a replica that is complete through all such records.
type recoveredVoters struct {
	// clock counts the entries ever added to seenAt.
	clock  atomic.Uint64
	mutex  sync.Mutex
	seenAt map[recoveredVoter]uint64
}

// checkReplies fails if a voter may have recovered after startedAt, the value of r.clock before the first probe.
func (r *recoveredVoters) checkReplies(partition ring.PartitionID, replies quorum.Votes[*readReply], startedAt uint64) (err error) {
	for _, v := range replies {
		if v.Reply.Recovery == nil {
			continue
		}
		// The caller applies read rule 1.
		highest, _ := findHighestMarkers(replies)
		if highest.CompleteThrough.Less(v.Reply.Recovery.Through) &&
			r.recordVoter(recoveredVoter{partition, v.Device, v.Reply.Recovery.Incarnation}) > startedAt {
			err = rpc.Errorf(rpc.CodeConflict, "device=%d may have recovered during the read", v.Device)
		}
	}
	return err
}

// recordVoter returns the value of r.clock from which voter is known to be active.
func (r *recoveredVoters) recordVoter(voter recoveredVoter) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.seenAt[voter] == 0 {
		if len(r.seenAt)%maxRecoveredVoterCount == 0 {
			r.seenAt = map[recoveredVoter]uint64{}
		}
		r.seenAt[voter] = r.clock.Add(1)
	}
	return r.seenAt[voter]
}

// runProbes returns replies that satisfy read rule 4.
func runProbes[Request rpc.Message](
	a *readAttempt, r *quorum.Round[Request, *readReply], makeRequest func(*catalog.Map, ring.DeviceID) Request,
) (quorum.Votes[*readReply], error) {
	startedAt, before := a.client.recovered.clock.Load(), a.client.environment.Maps.Current()
	replies, err := r.Run(makeRequest)
	if err == nil {
		err = checkNoneSuperseded(before, a.client.environment.Maps.Current(), replies)
	}
	if err == nil {
		err = a.client.recovered.checkReplies(a.placement.Partition, replies, startedAt)
	}
	return replies, err
}

// checkNoneSuperseded fails if one of replies, whose request may have named the incarnation in before, may
// come from a process that another one has superseded in current.
func checkNoneSuperseded(before, current *catalog.Map, replies quorum.Votes[*readReply]) error {
	for index := 0; before != current && index < len(replies); index++ {
		if device := replies[index].Device; current.FindDevice(device).UncleanRevision > before.Revision {
			return rpc.Errorf(rpc.CodeConflict, "device=%d has restarted during the read", device)
		}
	}
	return nil
}

// findRecoveryMark returns nil once the floor of the replica makes read rule 1 cover its recovery.
func (r *replica) findRecoveryMark(snapshot record.Markers) *recoveryMark {
	if mark := r.recovery.Load(); mark != nil && snapshot.Floor.Less(mark.Through) {
		return mark
	}
	return nil
}
