package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

const (
	quorumInspectionConcurrency = 64
	quorumInspectionInterval    = 200 * time.Millisecond
)

// InspectQuorums describes the partitions with the names, or all if there is no name. It uses no heartbeat, which
// may predate a loss, and waits up to silenceTimeout for each voter whose answer may change the need for a rebuild.
func (c *Client) InspectQuorums(ctx context.Context, names []string) ([]Partition, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	partitions, err := selectPartitions(connection.Environment.Maps.Current(), names)
	if err != nil {
		return nil, err
	}
	return partitions, inspectUntilDecided(ctx, connection.Environment, partitions)
}

// inspectUntilDecided replaces each element of partitions, of which it needs only the ID.
func inspectUntilDecided(ctx context.Context, environment catalog.Environment, partitions []Partition) error {
	var deadline time.Time
	hasTimedOut := func() bool { return !deadline.IsZero() && time.Now().After(deadline) }
	return PollUntil(ctx, quorumInspectionInterval, func() (isDone bool, err error) {
		sched.ForEach(environment.Runtime, len(partitions), quorumInspectionConcurrency, func(index int) {
			m := environment.Maps.Current()
			placement, found := m.FindPlacement(partitions[index].ID)
			if found && (deadline.IsZero() || partitions[index].isUndecided()) && !hasTimedOut() && ctx.Err() == nil {
				partitions[index] = inspectPartition(environment, m, placement)
			}
		})
		if deadline.IsZero() {
			// The first pass skips suspected nodes, so that one of them does not delay the partitions that have an intact quorum.
			deadline, environment.Transport = time.Now().Add(silenceTimeout), &silenceFilter{Transport: environment.Transport}
		}
		return hasTimedOut() || !slices.ContainsFunc(partitions, Partition.isUndecided), ctx.Err()
	})
}

// selectPartitions returns values of which only ID is set.
func selectPartitions(m *catalog.Map, names []string) (partitions []Partition, err error) {
	if len(names) == 0 {
		for placement := range m.AllPlacements() {
			partitions = append(partitions, Partition{ID: placement.Partition})
		}
	}
	for _, name := range names {
		placement, err := findPlacement(m, name)
		if err != nil {
			return nil, err
		}
		partitions = append(partitions, Partition{ID: placement.Partition})
	}
	return partitions, nil
}

// isUndecided reports whether p lacks an intact quorum, and the answer of a voter that is not marked down.
func (p Partition) isUndecided() bool {
	return p.PossibleLoss != register.LossNone && slices.ContainsFunc(slices.Concat(p.Current, p.Next), func(position Position) bool {
		return position.VoterState == register.VoterSilent && !position.IsDown
	})
}

// DescribeQuorum returns what the answers of the voters have established.
func (p Partition) DescribeQuorum() string {
	switch {
	case p.isWaiting():
		return "WAITS for " + strings.Join(listAwaitedDevices(p), ", ") + ", because the voters that are up may lack recent writes"
	case p.PossibleLoss == register.LossNone:
		return "a quorum is up"
	case p.PossibleLoss == register.LossAfterMove:
		return "NO quorum votes, because the disks know a placement that a restore of the controllers has discarded"
	case p.isUndecided():
		return "the quorum is UNKNOWN, because a voter that is not marked down has not answered"
	}
	return "NO quorum is up with its data"
}

// KeepLostQuorums deletes all but the partitions whose voters answer, but too few of them with their data. They
// stay unavailable until more voters return or an administrator orders a rebuild.
func KeepLostQuorums(partitions []Partition) []Partition {
	return slices.DeleteFunc(partitions, func(p Partition) bool { return !p.HasQuorum || p.PossibleLoss == register.LossNone })
}

// FindLostQuorums inspects, once, the partitions that may have lost their quorum according to status. The Map of
// environment must be at least as new as status.
func FindLostQuorums(environment catalog.Environment, status *controlapi.Status) []Partition {
	return KeepLostQuorums(inspectDoubtfulQuorums(environment, status))
}

// inspectDoubtfulQuorums describes the partitions that may answer 503 according to status, although a quorum of their voters is up.
func inspectDoubtfulQuorums(environment catalog.Environment, status *controlapi.Status) []Partition {
	m := environment.Maps.Current()
	hasDiscardedEpoch := status.Statistics.DiscardedEpochCount > 0 || m.HasSkippedPlacement()
	if status.Statistics.RecoveringPartitionCount == 0 && !hasDiscardedEpoch && status.Statistics.PartialReplicaCount == 0 {
		return nil
	}
	isRecovered, hasPartialReplica := status.MakeIntactTest(m), map[ring.NodeID]bool{}
	for _, node := range status.Nodes {
		hasPartialReplica[node.ID] = node.Statistics.PartialReplicaCount > 0
	}
	isCertainlyIntact := func(id ring.DeviceID) bool { return isRecovered(id) && !hasPartialReplica[m.FindDevice(id).Node] }
	mayAwaitVoter := status.MakeAwaitedVoterTest(m)
	var candidates []ring.Placement
	for placement := range m.AllPlacements() {
		// The only primary that took part in a rebuild may have lost its data before the others returned.
		wasRebuilt := m.FindLatestRebuildOrder(placement.Partition) != nil
		mayBeLost := wasRebuilt || hasDiscardedEpoch || !placement.HasQuorum(isCertainlyIntact)
		if mayBeLost && m.HasQuorum(placement) || mayAwaitVoter(placement) {
			candidates = append(candidates, placement)
		}
	}
	partitions := make([]Partition, len(candidates))
	sched.ForEach(environment.Runtime, len(candidates), quorumInspectionConcurrency, func(index int) {
		partitions[index] = inspectPartition(environment, m, candidates[index])
	})
	return partitions
}

func (r *Report) addLostQuorums(partitions []Partition) {
	var names, undecided, discarded []string
	for _, partition := range partitions {
		if partition.PossibleLoss == register.LossAfterMove || !partition.isUndecided() {
			r.LostPartitions = append(r.LostPartitions, partition.ID)
		}
		switch {
		case partition.PossibleLoss == register.LossAfterMove:
			discarded = append(discarded, partition.Name)
		case partition.isUndecided():
			undecided = append(undecided, partition.Name)
		default:
			names = append(names, partition.Name)
		}
	}
	r.addNames(HealthDegraded, "voters_silent", "partitions whose quorum may depend on a voter that has not answered", undecided,
		"run `ringstore partition show PARTITION`, and resume or restart the nodes of its silent voters")
	r.addNames(HealthCritical, "quorum_lost", "partitions that answer 503 because too many voters have lost their data", names,
		"bring back any missing node or original disk; only if there is none, run `ringstore partition rebuild --all --dry-run`")
	r.addNames(HealthCritical, "placement_lost", "partitions that answer 503 because a restore has discarded their moves", discarded,
		"start every node of the restored catalog, and then run `ringstore partition rebuild --all --dry-run`"+r.describeRevokedNodeStep())
	r.sortFindings()
}
