package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/transport/rpc"
)

// mayBeDiskImage reports whether device has not recovered since an unclean start, or since a start that m lacks, and
// its node has no evidence that the disk is current. Such a voter may lack records that it has accepted.
func mayBeDiskImage(m *catalog.Map, device ring.DeviceID, status *statusReply) bool {
	entry := m.FindDevice(device)
	return status.IsRecovering && !status.IsCurrent &&
		(entry.UncleanIncarnation > status.ActiveIncarnation || status.Incarnation > entry.Incarnation)
}

// evaluateRecovery applies rules.EvaluateRecovery to the voters that have answered with statuses.
func evaluateRecovery(m *catalog.Map, placement ring.Placement, statuses quorum.Votes[*statusReply]) (rules.RecoveryOutcome, ring.List) {
	// A rebuild order accepts the loss of all that its participants lack.
	isOrdered := m.FindRebuildOrder(placement) != nil
	return rules.EvaluateRecovery(placement, func(device ring.DeviceID) rules.VoterCondition {
		switch status := statuses.Find(device); {
		case status == nil:
			return getAbsentCondition(m, device)
		case isOrdered:
		case !status.Reply.IsIntact:
			return rules.VoterLostData
		case m.ClusterVersion.Permits(rpc.GateTrustedQuorum) && mayBeDiskImage(m, device, status.Reply):
			return rules.VoterUnverified
		}
		return rules.VoterTrusted
	})
}

func getAbsentCondition(m *catalog.Map, device ring.DeviceID) rules.VoterCondition {
	switch entry := m.FindDevice(device); {
	case !m.IsDeviceDown(device):
		return rules.VoterSilent
	case entry.IsDeclaredLost || entry.Incarnation == 0:
		// A device that has never started holds no record.
		return rules.VoterDeclaredLost
	}
	return rules.VoterDown
}
