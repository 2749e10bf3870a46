package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/transport/rpc"
)

// mayBeDiskImage reports whether device has not recovered since an unclean start, or since a start that m lacks. Such a
// voter may lack records that it has accepted.
func mayBeDiskImage(m *catalog.Map, device ring.DeviceID, status *statusReply) bool {
	entry := m.FindDevice(device)
	return status.IsRecovering && (entry.UncleanIncarnation > status.ActiveIncarnation || status.Incarnation > entry.Incarnation)
}

// evaluateRecovery applies rules.EvaluateRecovery to the voters that have answered with statuses.
func evaluateRecovery(m *catalog.Map, placement ring.Placement, statuses quorum.Votes[*statusReply]) (rules.RecoveryOutcome, ring.List) {
	// A rebuild order accepts the loss of all that its participants lack.
	isOrdered := m.FindRebuildOrder(placement) != nil
	return rules.EvaluateRecovery(placement, func(device ring.DeviceID) rules.VoterCondition {
		switch status := statuses.Find(device); {
		case status == nil && m.IsDeviceDown(device):
			return rules.VoterDown
		case status == nil:
			return rules.VoterSilent
		case isOrdered:
		case !status.Reply.IsIntact:
			return rules.VoterLostData
		case m.ClusterVersion.Permits(rpc.GateTrustedQuorum) && mayBeDiskImage(m, device, status.Reply):
			return rules.VoterUnverified
		}
		return rules.VoterTrusted
	})
}
